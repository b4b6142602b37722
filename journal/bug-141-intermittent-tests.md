# Bug 141: three intermittent tests

- **Found by** models that ran the suites.
- **`TestInterruptedCommandContinuesItsJob` under `nohup`.** The command inherited the ignored SIGHUP. The test now handles that signal, so its children get
  the default action. It passes under `nohup`.
- **The writeback test, 1 of 45 runs.** That was a full pool failing a directory block, which the test already handles by repeating on a new volume. No further
  failure was seen.
- **`TestBucketCopyFitsItsStatedMinimumCapAndIsIncremental`.** It failed once at a load of 190, when Azurite stalled: the VMs' time then exceeds what the
  exact minimum cap leaves, and the job rightly pauses. The test is unchanged, and it passed in a full run at a load of about 130.
- **Not explained.** `TestVotersKeepTheirLogsThroughALongFreeze` failed twice, and `TestRollbackDoesNotRestoreAPairThatAPromotionEnded` once, at a load above 100
  while a benchmark wrote 21 GB to the same disk: no member answered for 60 s, and none logged anything. A stalled sync would fit. About 700 further runs, also under
  CPU load, passed. One run of the released fixtures' tests ended with exit code 1 and no output, so their in-process etcd now logs its errors.
- **A crash that depended on the order of tests.** In `gateway/compare` and `job/receipt`, the shared zstd codec of record files created its channels inside a `synctest` bubble if such a test
  used it first, and every later user crashed. Both packages now use the codec once in `TestMain`.
- **`TestEmptiedWorkStoreIsClaimedAgain`, 58 of 400 runs under load.** Its `RemoveAll` raced with the first writes of the term. It now renames the directory, and passed 400 runs.
- **`TestExhaustedDescriptorLimitIsNamed`, once in CI.** The emulator exited with an empty log. Every second it opens the session lock to see whether its command is alive,
  and took `EMFILE` for a free lock. So any temporary cluster at its limit could stop itself, sometimes before it had logged the cause. A failed probe now counts as a held lock.
  A copy to two destinations stalled for 25 s with limits of 32 and 64 and in one of two runs with 128, and logged no `EMFILE` with 256, so a lower limit is refused at the start.
  A larger job needs more, up to 20,000, so the warning from the logs stays, with a unit test.
- **`TestKernelCountersStayBelowLedgerUnderPacketLoss`, 1 of 15 runs at a load of 200 to 300 on 20 cores.** With 1% loss and no reserve, the job spent 1.03 to 1.07 times the smallest cap in the
  other runs, under a cap of 1.12. This one had spent 1.11 when it rightly paused. Retransmissions to starved receivers would fit, but were not counted. The test is unchanged.
  CI now runs it, and the bucket test above, before the other suites.
- **`TestCoordinatorThatBootsAfterAnotherClustersClaimKeepsItsHistory`, 1 of 3 runs at that load.** It held one attempt of `RunInstances` while another job ran. If that took over 30 s, the retry
  reached a zone without capacity, and after an unknown result no other zone may be tried. The test now holds every attempt in the zone with capacity, and passes with a further delay of 35 s.
- **`TestListingResumesAfterACrash`, 1 of 4 runs at that load.** It slowed the work store's writes, and waited for a part of the listing. But all 32 segments are written concurrently and committed in order,
  so nothing shows until the end if the first is served last. The listing now stalls on the hash of its last key, and had committed 4,096 of 8,000 objects in each of 10 runs.
- **`TestReportKeepsAnObjectThatTheSourceLostDuringAPause`, once at a load of 350.** Its copy of 4 s ended before the pause. It and five tests like it now run at 0.4 times the rate.
  That leaves their commands 2.5 times as long, but is still a race: the local cloud cannot hold a job at a chosen point.
