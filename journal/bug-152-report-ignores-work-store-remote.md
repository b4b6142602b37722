# Bug 152: `job report` ignored the work store's remote

- **Found by:** a model testing the product.
- **Symptom:** A client whose bucket credentials were only in a remote could run `cp` and `verify`, but no report of objects.
- **Cause:** The report opened the work store with the environment's credentials.
- **Fix:** It resolves the work store's URL like any other location.
- **Cost:** None.
- **Test:** `TestReportOpensTheWorkStoreWithItsRemote`.
