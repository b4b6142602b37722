# A stale spend mark on a mount point let a restored job pass its cap

- **Found by** a model testing the product. **Partly fixed.**
- **Symptom.** A coordinator once led without its work store mounted, while the job's gateways ran. Later it was restored from a backup, and started before the mount again.
  A scheduled `cp` continued the job, which spent $1.69 under a cap of $1.30.
- **Cause.** The gateways confirmed the records, so that term wrote marks to the mount point, where they stayed. The [guard](bug-356-spend-on-a-mount-point.md) applied only without any mark.
- **Fix.** The marks of such a term have `follows_missing_mark`. If the job's records show that a later term has issued a mark, and the directory's newest one has that flag, it counts as missing.
- **Considered.** Counting each mark that is older than the last durable one as missing. After one late mount, the work store's own mark is older than those on the mount point,
  so a restart for the mount would cost the job its cap.
- **Cost.** A replaced work store also gets flagged marks for one term. If a later term adds none to it, and the gateways are gone at the term after that, the job needs a higher cap.
- **Open.** A second term on the mount point finds a mark, so its own have no flag. Nor have those of a job that started there, or that a higher cap continued there.
  Passing the flag on would extend the cost above to the whole life of a job in a replaced work store; that was not tried.
  A backup from before the late mount has no later term, so its job is rebuilt from the stale mark as in [bug 425](bug-425-canceled-job-on-a-mount-point.md).
  Deleting the marks from the bare mount point after a late mount avoids all of these.
- **Tests.** `TestStaleMarkOnAMountPointCountsAsMissing`, `TestSecondLateMountKeepsTheCap` and `TestKnownBug424RestoredJobIsResumedFromTheMarkOfASecondTermOnAMountPoint`.
- **Superseded** by [the identity of the work store](work-store-identity.md).
