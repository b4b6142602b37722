# Bug 465: the count of verified objects falls by one after a gateway's death

- **Found by:** fault schedule `seed-41114-own-versions`, the only failure among the 404 runs of seeds 41001 to 41300 on `d707a491`, at a load of 400 on 32 cores.
- **Seen:** a resumed job had verified 1,000 objects, and listed again. Its status showed 999 at one destination for 0.9 s, then 1,000, and the job was done.
  The file kept its inode throughout, so nothing was copied twice.
- **Cause, inferred from that record:** the file appeared within 10 ms of a gateway's kill. A new file is published by a link and an unlink, so a gateway that dies between them leaves a second name.
  Its successor finds the equal copy and reports its version. The fence then removes the second name, which changes the file's ctime and so its version. The next listing rightly hashes a file
  whose version no receipt has. `TestKnownBug465FenceChangesTheVersionThatASuccessorHasReported` shows that change of version; it does not run a job.

| Option | Why not yet |
|---|---|
| Wait up to a second for the second name to go | The fence can come later than that |
| Replace the copy that has a second name | It may have a receipt already, and would then be copied twice. A backup's hard link looks the same |
| Publish by a rename | Linux serializes all renames between the directories of one file system |
| Keep the earlier count while a later pass hashes | The status would call a changed file verified |

None was built. The schedule and its rule are unchanged.
