# Bug 359: a gateway that stalled during a loss of coordinator state was never fenced

- **Found by:** a model testing the product. **Fixed.**
- **Symptom:** A destination gateway stalled for 10 s while the coordinator restarted on an empty disk. It then replaced verified objects with their earlier content,
  and a `--deliver-once` job was `done` over them.
- **Cause:** `rebuildFromMark` fenced only the gateways of the restored records. The mark named neither the rented gateways nor the lost ones.
- **Fix:** Each mark lists both, and the rebuilt job fences them. No gateway starts before a mark that follows its account is durable.
- **Considered:** Revoking the whole claim of the earlier pass, which would also discard its staged parts.
- **Cost:** About 35 bytes per gateway in a mark, and the requests of those fences. A mark of an earlier release has no list, until the job's next mark replaces it.
- **Test:** `TestRebuiltJobFencesItsLostAndItsRentedDestinationGateways`.
