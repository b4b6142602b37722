# Bug 112: a destination inside the state directory was accepted

- **Found by:** a model testing the product.
- **Symptom:** `cp` into `STATE/copy` was `done`, among the cluster's keys and logs.
- **Cause:** Only a state directory inside a location was rejected.
- **Fix:** `cp` also rejects a destination inside the state directory, with exit code 2.
- **Cost:** None.
- **Test:** `TestDestinationInsideTheStateDirectoryIsRejected`.
