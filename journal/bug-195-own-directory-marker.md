# Bug 195: a directory marker without a receipt counted as other content

- **Found by** a model testing the fixes of bugs 14 and 65. No release has it.
- **Symptom.** On versitygw, `--existing fail` failed on the marker, and `--existing skip` deferred it and withdrew the sentinel.
- **Cause.** The attributes of every copy without a receipt were compared, and this server does not keep a marker's content type.
- **Fix.** A marker without a receipt is adopted without that comparison.
- **Cost.** Such a marker keeps its own attributes.
- **Test.** `TestDirectoryMarkerWithoutAReceiptIsNotOtherContent`.
