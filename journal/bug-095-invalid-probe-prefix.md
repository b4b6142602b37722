# Bug 95: some globs and file names paused every job to MinIO

- **Found by** a model testing the product.
- **Symptom.** With `--include '/2026/0*/'` or a last character outside ASCII, a listing got status 400.
- **Cause.** A listing starts at a computed string, whose prefixes the order probe listed even if they had an empty component or were not UTF-8.
- **Fix.** The probe skips prefixes that cannot be directories. The start of a listing also drops a `.` or `..` component.
- **Cost.** None.
- **Tests.** `TestListingOfMinIOStartsAfterAnyString`.
