# Bug 334: an ejected disk below a destination paused the job

- **Found by** a model testing the product.
- **Symptom.** An unrelated disk below a destination was unmounted during the transfer. The job wrote no marker, and paused after `--retry-for`.
- **Cause.** Since the fixes of [bug 300](bug-300-remounted-destination.md) and [bug 315](bug-315-removed-mount-point.md), each listing failed while a mount below its root was missing.
- **Fix.** A destination's listing treats that directory like an unreadable one, because no job can write through a mount point. A lookup or write below it still waits for the mount.
- **Cost.** None.
- **Test.** `TestListingContinuesWithoutAMountThatIsExcludedOrBelowADestination`.
