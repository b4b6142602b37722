# Bug 111: `--publish-last` did not check the permission to delete

- **Found by** a model testing the product.
- **Symptom.** The job removed the marker and then paused.
- **Cause.** The access check tested deletions only for `--delete`.
- **Fix.** It tests them for both options.
- **Cost.** A first delivery with `--publish-last` needs the permission too, as the manual says.
- **Tests.** `TestInsufficientGrantIsRefusedWithTheMissingPermission`.
