# Every rerun with `--delete` published a sentinel again

- **Found by:** A model testing the product.
- **Symptom:** Its directory had a modified copy that the source lacked and that `--delete` kept.
- **Cause:** Each listing planned that deletion again, and counted it as a change.
- **Fix:** A declined deletion marks the receipt as adopted, so no later listing plans it.
- **Cost:** Such a copy is kept even if its content is later restored.
- **Test:** `TestDeleteComparesTheContentOfACopyWithANewVersion`.
