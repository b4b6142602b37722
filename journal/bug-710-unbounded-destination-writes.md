# A destination gateway that fell behind passed its memory limit

- **Found by:** A model that ran the main job with all of its objects.
- **Symptom:** A gateway grew to 4.4 GB under a limit of 3.4, halved its request rate, and stalled the job for two minutes.
- **Cause:** Each chunk of small objects started 256 goroutines, and only their bytes bounded the chunks.
- **Fix:** [The destination's memory bounds its concurrent writes](destination-backlog.md).
- **Cost:** By arithmetic, a gateway with a buffer of up to 1 GiB writes at most 10,000 to 16,000 objects a second at 200 ms.
- **Test:** `TestBacklogOfSmallObjectsStartsABoundedNumberOfBucketWrites`.
