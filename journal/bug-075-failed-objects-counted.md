# Bug 75: failed objects counted as reused and replaced

- **Found by** a model testing the product.
- **Symptom:** a duplicate whose key was a directory at the destination failed, and the job reported `objects_reused` of 1.
- **Cause:** `objects_reused`, `objects_replaced` and `objects_new` were the listing's counts, whatever became of the objects.
  A canceled job had the same defect.
- **Fix:** each segment's result counts the new, replaced and reused objects that it verified. A failed or canceled job reports those sums.
  Manifests store which destinations had other content, which only the listing knew.
- **Cost:** manifest segments have version 7. Replacements that an earlier release listed count as new, and its failed jobs report zero for all three.
- **Test:** `TestFailedObjectsCountNeitherAsReusedNorAsNew`.
