# A stale spend mark on a mount point ran a canceled job

- **Found by** a model testing the product. **Partly fixed.**
- **Symptom.** A job saw a late mount of its work store, and was then canceled. The coordinator lost its state, and was bootstrapped before the mount. Without a command, the job copied its other 70 of 100 files.
- **Cause.** The job was rebuilt from the `running` mark that had stayed on the mount point, as in [bug 424](bug-424-stale-mark-on-a-mount-point.md).
- **Fix.** An active job that is rebuilt from a mark with `follows_missing_mark` pauses. The work store's mark replaces that one after the mount.
- **Cost.** A job needs a resume if the state is lost in the term that first used a replaced work store.
- **Open.** The marks that bug 424 leaves without the flag still run the job. A `cp` or `job resume` before the mount continues the paused job from the stale mark's spend.
- **Tests.** `TestCanceledJobDoesNotRunFromAStaleMarkOnAMountPoint`, `TestJobContinuesInAReplacedWorkStoreAfterARestartOrALossOfState` and
  `TestKnownBug425CanceledJobRunsFromTheMarkOfASecondTermOnAMountPoint`.
- **Superseded** by [the identity of the work store](work-store-identity.md).
