# Bug 431: after an unmount, a paused job wrote its marks on the bare mount point

- **Found by** a model testing a fix of [bug 410](bug-410-job-started-before-the-mount.md). No release had it.
- **Symptom.** A `cp` continued a paused job while its work store was unmounted. A restore of the coordinator then forgot $0.76 of spend under a cap of $1.30.
- **Cause.** That fix accepted missing marks after every loss of the claim, so also after an unmount.
- **Fix.** It is reverted.
- **Cost.** Bug 410 is open.
- **Test.** `TestPausedJobDoesNotContinueAfterAnUnmount`.
