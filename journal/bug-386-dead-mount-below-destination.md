# Bug 386: a dead mount below a destination stalled the job

- **Found by** a model testing the product.
- **Symptom.** The server of an unrelated FUSE mount below a destination had exited. The job copied nothing, and its status named the mount only after 96 s.
- **Cause.** A destination's listing continued without a mount that was unmounted ([bug 334](bug-334-ejected-disk-below-destination.md)), but retried any other error of it.
- **Fix.** It treats each mount point that it cannot read like an unreadable directory. A lookup or write below it still waits for the mount.
- **Cost.** None.
- **Test.** `TestJobIgnoresADeadMountBelowItsDestination`.
