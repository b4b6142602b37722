# Bug 378: a job that was resumed with a higher cap paused for lack of money

- **Found by** a model testing the product.
- **Symptom.** A job whose cap had not covered another spend mark was resumed with a high cap while its work store stalled for 9 s. After 5 s it paused with
  "the cap does not cover another write to the work store".
- **Cause.** `Checkpoint.Failure` keeps `ErrMarkUnaffordable` until a write returns or has stalled for 10 s, and the outage monitor pauses on that error after 5 s.
- **Fix.** The monitor and a command's error ignore it once the cap covers a mark. `Failure` stays set, because it also tells that a required mark was never written.
- **Cost.** None.
- **Test.** `TestJobResumedWithAHigherCapOutlastsAStallOfItsWorkStore`.
