# Bug 471: a renamed run arrived with its sentinel, but without its first file

- **Found by** a model reading the design, and reproduced by another.
- **Symptom.** Complete directories were renamed into the source during a split listing. The job was `done`, and the copy had `_SUCCESS` and `0002.dat`, but no `0001.dat`.
- **Cause.** The split took `0001.dat` from a fresh probe as the bound of the left shard, which had read the parent before the rename. A sentinel that appears after the start is deferred,
  but only its own change time was read, and the rename of a directory does not change that of its files.
- **Fix.** A rename changes the status of the directory and of its parent. A sentinel is deferred if that holds for any directory between the root and it. See [the rule](errors-are-not-absence.md).
- **Rejected.** Refusing such a bound, or marking a bound that the shard never met: neither covers a directory that is exchanged after the split, or between a checkpoint and its resumption.
  Deferring for one changed ancestor: every new run would defer all others.
- **Cost.** Up to four `stat` calls per level for each sentinel that is to be sent. A new sentinel waits for the next job if two nested directories above it both change during the listing.
- **Remainder.** The folder rename of a hierarchical bucket keeps the times of its objects, so it cannot be seen this way. It was not tried.
- **Test.** `TestSentinelThatADirectoryGetsDuringItsListingIsDeferred`.

## Correction: busy directories deferred a sentinel without bound

- **Found by** a model testing the fix. While `runs/` and `runs/2027/` kept getting entries, a watch never delivered the finished `runs/2027/run1/`.
- **Cause.** A new entry changes the ctime of a directory too, so the rule took it for a rename.
- **Fix.** A new entry sets the mtime to the ctime, and a rename does not, so only a directory whose two times differ counts as renamed. A new entry after a rename erases that evidence.
  Such a rename can lose keys only if the start or the end of the attempt is inside the sentinel's directory, so there the first rule stays.
- **Rejected.** Inode numbers from the listing's start: the shard that has the sentinel may start after the rename, and the walker of the other keeps none.
  Restarting the left shard's walk after each split: it covers a plain rename, but not an exchange.
- **Remainder.** A run that every listing splits (above about 65,536 keys) still waits for a listing during which no two nested directories above its sentinel change.
- **Test.** The same test, extended.
