# Verifying nested deliveries

A job for `runs/second` into `partner/second` keeps its receipts in `partner/second/.hopcopy/`. A model that tested the product corrupted
such a file, and `verify partner` exited with 0, because it read only the root's receipts.

| Option | Result |
|---|---|
| Register each nested job in the enclosing `.hopcopy/` | Rejected by reading: a job's grant may cover only its prefix, the enclosing delivery may come later, and older releases registered nothing |
| Only name the nested deliveries as unchecked | It needs the same listing, and leaves the exit code wrong |
| List the destination, and verify each nested `.hopcopy/` | Chosen. It costs one list request per 1,000 keys, also with `--sample`, beside two requests per checked object. I did not time it |

Verifying each directory by itself would give three false alarms, each of which has a test in `test/e2e/nested_verification_test.go`:

- A job of the root replaces or deletes a key of a nested delivery, or the reverse. The older receipt now yields to one of the other destination that is not older and that the object matches.
- The source had a `.hopcopy/` in a subdirectory, and the job copied it as data. Its receipts describe another store. It is recognized by the enclosing receipt of its newest receipt file.
- A nested job failed, and a job of the root completed the work. The nested directory never gets a marker. It counts like an unfinished delivery of the root: it is printed, and is no error.

A directory without a `.hopcopy/` is not searched, and fails as before. Accepting it would hide the loss of the root's own receipts.
