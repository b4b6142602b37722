# Bug 362: after a loss of state, a cancel between equal paths on two machines removed nothing

- **Found by:** a model testing the product. **Fixed.**
- **Symptom:** The job was `canceled` without a warning, and its staged parts and owner record remained.
- **Cause:** A cleanup skips a destination at the source's path unless the source's fingerprint is pinned. The mark lacked that pin, and a cancel rents no source gateway.
- **Fix:** Each mark holds the fingerprint, and the rebuilt job pins it again.
- **Cost:** 10 bytes in a mark. The mark of a job that an earlier release paused has none.
- **Test:** `TestCleanupOfARebuiltJobGetsTheSourceFingerprint`.
