# A spend mark of an unknown version counted as corrupt

- **Found by** two models testing the product.
- **Symptom.** A coordinator without state skipped such a mark. Its job and spend disappeared, and the monthly budget was passed.
- **Cause.** Every decoding error counted as corruption.
- **Fix.** A later version is a distinct error that names the file, and the term does not start.
- **Cost.** None.
- **Test.** `TestMarkOfALaterFormatIsRefused`.
