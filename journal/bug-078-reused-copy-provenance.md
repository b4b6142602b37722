# Bug 78: a reused copy in parts was sent again after it was archived

- **Found by** a model testing the product.
- **Symptom.** Its `hopcopysource` did not match its source.
- **Cause.** The copy's upload appends its origin to the source version, and the metadata hashed all of that.
- **Fix.** The metadata uses the version without the origin.
- **Cost.** None. Copies that were written before keep their value.
- **Tests.** `TestReusedCopyInPartsIsRecognizedByItsSourceVersion`.
