# After a loss of state, a derived cap was reported as zero

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** A job with only `--deadline` paused after a loss of coordinator state, with `max_cost_usd` 0 below its `committed_usd`.
- **Cause.** A derived cap is hidden until a mark records it. The mark that the job was rebuilt from did not count, and the cap did not pay for another.
- **Fix.** That mark counts.
- **Cost.** None.
- **Test.** `TestDerivedCapIsReportedAfterAStateLossWithoutANewMark`.
