# Bug 131: chunks are resent from the source although a later hop holds them

- **Found by** a model that measured relay deaths. **Open**: it is reproduced, and no fix was built.
- **Symptom:** the second of two relays dies, and the replan avoids both. The source loads and sends the lost chunks again, although the first relay retains them.
- **Cause:** a resend uses only links of the current plan. Gateways have no price, connection or grant for any other link, so a fix needs the
  coordinator to keep a dropped region's links and money until its chunks are released.
- **The 9.4 MB** of [release-comparison.md](release-comparison.md) have another cause, the queue at an emulated VM, which was not measured again.
- **Test:** `TestKnownBug131SourceResendsIfAReplanDropsTheLinksOfAHolder`.
