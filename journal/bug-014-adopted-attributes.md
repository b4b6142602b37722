# Bug 14: an adopted copy kept wrong headers and metadata

- **Found by** a model testing the product.
- **Symptom.** Another tool's copy without `Content-Encoding` was adopted. After a cancel or crash, a change of only the metadata was lost for good.
- **Cause.** Attributes were compared only for a copy that matched its receipt. A fence gives the old copy a new version, so it no longer does.
- **Fix.** Every copy in a bucket that is hashed in place is also compared by its attributes. A key without any receipt may have the metadata that rclone adds, so a dataset that rclone has delivered is not sent again.
- **Cost.** One more read at the source, and one or two at the destination, for each adopted object; the quote counts them. With `--existing skip` or `fail`, a copy with other metadata is deferred or fails. A copy that an earlier release has adopted stays until its source changes.
- **Tests.** `TestCopyWithoutAReceiptIsAdoptedOnlyWithEqualMetadata`.
