# Bug 373: a dry run of a paused job's own command failed

- **Found by:** a model testing the product.
- **Symptom:** With `--dry-run`, the command that would continue a paused job failed on that job's `owner.json`.
- **Cause:** The coordinator admits a dry run beside an unfinished job, but the destination's listing rejected every other owner.
- **Fix:** A dry run ignores the owner record of a job of its own cluster. That of another cluster still fails it.
- **Cost:** None.
- **Test:** `TestDryRunQuotesTheRestOfAPausedJob`.
