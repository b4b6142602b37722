# Bug 188: with `--server`, a single file or object could not be a source

- **Found by:** a model testing the product.
- **Symptom:** The job failed with "not a directory", or with a prefix that was not found.
- **Cause:** Only the client tells an object from a directory, and it skipped each source that the gateways open with their own mounts or credentials.
- **Fix:** The client uses its own view as a hint, for a path and for a bucket whose endpoint it has configured. The gateway looks up that key, so a wrong hint fails the job.
- **Open:** A source that the client cannot see. A gateway could detect it, but the source's URL is by then part of the job's identity and of the receipts' source ID. That was not built.
- **Cost:** One or two requests from the client for such a bucket.
- **Tests:** `TestSourceIsASingleFile`, `TestRemoteSingleFileKeepsTheLinksInItsPath`, `TestKnownBug188FileThatOnlyTheGatewaysSeeIsOpenedAsADirectory`.

## Second reader

Another model confirmed that `TestSourceIsASingleFile` fails on the parent of the fix, and that
`TestRemoteSingleFileKeepsTheLinksInItsPath` fails without the selection of the file.
