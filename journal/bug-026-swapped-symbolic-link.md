# Bug 26: a swapped symbolic link led a deletion out of the destination

- **Found by** a model testing the product.
- **Symptom.** A partner replaced `.hopcopy/tmp` with a link while a job emptied it. The job deleted another partner's copy.
- **Cause.** The directory store checked a directory once and then used absolute paths. So did staging, parts, fences, metadata, `--delete` and withdrawals.
- **Fix.** Every call that opens, changes or removes something below the root gets a descriptor of the parent, which is opened without following links, and one name
  that it does not follow (`store/local/confined_path.go`). The path is resolved again for each file, so renaming a writer's directory still fences it.
- **Rejected.** `os.Root`: it follows a link that stays inside the root, so `tmp` could still lead to verified objects.
- **Cost.** Four more system calls for each path on Linux, and two for each component elsewhere. In turn, a staged file's path is resolved less often.
- **Tests.** `TestOpenWriterFollowsNoLinkThatReplacesADirectory`, `TestMetadataWriteFollowsNoLinkThatAppearsDuringIt`, `TestCleanupFollowsNoLinkThatAppearsDuringIt`.

## Second reader

Another model checked `TestInterruptedDeletionDistinguishesConsumedObjects`. It injects the lost reply through the store and no longer
through the gateway's current writer, because a deletion now opens a writer of its own. Its fault and assertions are unchanged.
- **Measured.** With all of this release's fixes, a first copy of 200,000 files of 500 bytes on tmpfs took 3.3, 3.2 and 3.4 s, against 2.1, 2.2 and 2.0 s for
  `36b45491`, run alternately on 32 loaded cores. That includes bug 63's listing; the shares were not separated.
