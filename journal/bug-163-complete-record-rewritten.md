# Bug 163: a complete delivery record was rewritten as unfinished

- **Found by** a model testing the product.
- **Symptom.** A job paused after its marker, and the marker's read failed during its cancel. `verify` then called the delivery both complete and unfinished.
- **Cause.** A marker that could not be read counted as absent.
- **Fix.** A failed read fails that step, which a later job repeats. A marker that cannot be decoded counts as present.
- **Cost.** None.
- **Test.** `TestUnreadableMarkerKeepsTheDeliveryRecordComplete`.
