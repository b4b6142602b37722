# Bug 33: an exclude in another letter case delivered its directory

- **Found by:** a model testing the product.
- **Symptom:** `--exclude Private/` matched nothing, and `private/` was delivered with exit code 0.
- **Cause:** Globs are case-sensitive, and an exclude that matches nothing is valid.
- **Fix:** Until an exclude has applied to a key, the listing also matches the selected keys against it without regard to case. If only that matches,
  the job fails before it sends anything, and names the spelling. Destination filters are checked alike. Classes stay case-sensitive, so `[P]rivate/`
  states the intent. Ignoring case in all excludes would have changed what correct jobs select.
- **Cost:** A second match per selected key for each exclude that has not applied yet. A listing that an earlier release began reports no match
  counts.
- **Test:** `TestExcludeThatMissesOnlyByCaseIsRejected`.
