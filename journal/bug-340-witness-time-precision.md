# A work store that was mounted with coarser times counted as restored

- **Found by** a model reading the code. **Fixed.**
- **Symptom.** If one coordinator saw a witness's birth time in nanoseconds and the next one less precisely, as over SMB, each paused job forfeited its cap.
- **Cause.** The [witness](bug-126-work-store-rolled-back.md) compared the times exactly.
- **Fix.** Two times are equal if one is the other truncated to a power of ten, up to a second.
- **Cost.** None. No real SMB mount was tested, and a file system that invents birth times for each mount still looks restored.
- **Test.** `TestWitnessOfAMountWithCoarserTimesIsNoRestore`.
