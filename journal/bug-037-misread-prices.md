# Bug 37: a prices file was misread without an error

- **Found by:** a model testing the product.
- **Symptom:** A column named `destination` was ignored, so a rate within AWS priced all other providers. `0,035` before a `note` column was read as
  $0.
- **Cause:** Every unknown column counted as a note, unless its name was within one edit of a known one. A row was checked only for its field count.
- **Fix:** An unknown column that is not named as a note is an error if `dst` is absent, or if it holds a number while a numeric column is absent. In
  a comma-separated file, an integer followed by digits in an unknown column, or by digits with a leading zero, is an error. Both rules apply to every
  table of a profile. Refusing all unknown columns would have rejected harmless ones such as `owner`.
- **Cost:** Some files with numeric extra columns must rename them.
- **Test:** `TestPricesThatCouldBeMisreadAreRejected`, and two rows of `TestLoadErrorNamesFileLineAndCause`.
- **Second check:** It showed that stored prices with a text column and no `dst` kept an upgraded cluster from starting. Its nodes now read
  them as before, and only `cp` and `plan` reject them (`TestStoredPricesWithAnUnknownColumnStillStartTheCluster`).
