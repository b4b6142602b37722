# Bug 188: with `--server`, a single file or object could not be a source

- **Found by:** a model testing the product.
- **Symptom:** The job failed with "not a directory", or with a prefix that was not found.
- **Cause:** Only the client tells an object from a directory, and it skipped each source that the gateways open with their own mounts or credentials.
- **Fix:** The client uses its own view as a hint, for a path and for a bucket whose endpoint it has configured. The gateway looks up that key, so a wrong hint fails the job.
- **Cost:** One or two requests from the client for such a bucket.
- **Tests:** `TestSourceIsASingleFile`, `TestRemoteSingleFileKeepsTheLinksInItsPath`.

## Fixed: a source that the client cannot see

- **Fix:** If the listing fails before its first key, the gateway checks whether the source is one file or object. The leader then rewrites the job's source as the client would have,
  and replaces the gateways. No receipt exists yet, so the source ID may still change. A repeated submit is rewritten alike, and so attaches to the job.
- **Rejected:** A second submit by the client: it would have a cap of its own, and `--detach` could not make it.
- **Cost:** One more boot of the endpoint gateways for such a job, and one request after a failed listing of a bucket.
- **Tests:** `TestSourceIsAFileThatOnlyTheGatewaysSee`, `TestSourceIsAnObjectThatOnlyTheGatewaysMayRead`, `TestRepeatedSubmitAttachesToAJobWhoseSourceWasFoundToBeOneObject`.

## Second reader

Another model confirmed that `TestSourceIsASingleFile` fails on the parent of the fix, and that
`TestRemoteSingleFileKeepsTheLinksInItsPath` fails without the selection of the file.
