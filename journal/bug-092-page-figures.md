# Bug 92: the status page misreported failed, staged and deferred objects

- **Found by:** a model testing the product.
- **Symptom:** Objects that failed in the listing counted as unchanged, a canceled job's removed parts as copied, and a done job showed neither
  deferred objects nor warnings.
- **Cause:** The page took all that was not needed for unchanged. Only a failed job dropped its staged bytes. The page ignored the omissions and the
  warnings.
- **Fix:** `Omissions.bytes_failed` is subtracted. Every ended job reports its verified bytes as delivered. The page shows the deferred count and the
  warnings.
- **Cost:** A field in the API.
- **Test:** `TestPageShowsWhatAJobLeftOut`, in Chromium, and `TestCanceledJobCountsNoStagedBytes`.
