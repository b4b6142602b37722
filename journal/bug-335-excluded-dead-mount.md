# Bug 335: a dead mount below the source paused a job that excluded it

- **Found by** a model testing the product.
- **Symptom.** Each access to a mount below the source returned `ENOTCONN`. A job with an `--exclude` for it copied nothing, and paused.
- **Cause.** The walker reads every subdirectory, and ended the listing at any error but a missing or denied one. The globs apply afterwards.
- **Fix.** An error of a subdirectory below which the job's globs select no key fails only that key, which the globs then drop. The same holds at a destination.
- **Cost.** None.
- **Test.** `TestJobIgnoresADeadMountThatItExcludes`.
