# Bug 141: three intermittent tests

- **Found by** models that ran the suites.
- **`TestInterruptedCommandContinuesItsJob` under `nohup`.** The command inherited the ignored SIGHUP. The test now handles that signal, so its children get
  the default action. It passes under `nohup`.
- **The writeback test, 1 of 45 runs.** That was a full pool failing a directory block, which the test already handles by repeating on a new volume. No further
  failure was seen.
- **`TestBucketCopyFitsItsStatedMinimumCapAndIsIncremental`.** It failed once at a load of 190, when Azurite stalled: the VMs' time then exceeds what the
  exact minimum cap leaves, and the job rightly pauses. The test is unchanged, and it passed in a full run at a load of about 130.
