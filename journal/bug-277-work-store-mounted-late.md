# A restored coordinator that started before its work store was mounted forgot the spend and a cancel

- **Found by** a model testing the product.
- **Symptom.** A job that had spent $0.12 and was canceled came back paused at $0.028, also after the mount. Its resume passed the cap.
- **Cause.** The leader found no mark, and issued new ones from the restored records. Their sequences followed the clock, so they superseded the true
  mark once the store was back.
- **Fix.** The first mark after the mount ends the term, because its claim is missing, and the next leader recovers the job from the true mark.
  [Bug 303](bug-303-second-late-mount.md) describes how it recognizes that mark.
- **Considered.** Refusing to lead without the marks. A work store that is lost for good looks the same.
- **Cost.** None. Until the mount, the status is that of the backup. With a writable mount point, a stopped job keeps that status until the next mark
  of any job, and what it spends meanwhile counts only up to the true mark.
- **Test.** `TestMarkCountsOnceTheWorkStoreOfARestoredCoordinatorIsMounted`.
