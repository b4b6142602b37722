# Bug 77: the removal of `Cache-Control` was not copied to Cloud Storage

- **Found by** a model testing the product.
- **Symptom.** The copy was adopted and kept the old value.
- **Cause.** A download has a default value, so the header was dropped from every read, also of a copy that was being compared.
- **Fix.** A comparison reads the copy's value through the JSON API. The checks for duplicate writes and reused objects use it too.
- **Cost.** One more read for each copy in Cloud Storage whose attributes are compared.
- **Tests.** `TestCopyHasTheFileNameAndCacheControlOfItsSource`.
- **Second reader** (a model). The test fails without the read through the JSON API.
