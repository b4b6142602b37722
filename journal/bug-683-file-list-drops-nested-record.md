# Bug 683: `--files-from` silently omits a key in a nested `.hopcopy/`

- **Found by** a model that tested the fix of 486 on real processes.
- **Symptom.** A list with `run1/.hopcopy/complete.json` was done, with exit code 0, without that key and without a warning.
- **Cause.** [The allowlist](partner-allowlists.md) made the matcher treat such a key as unselected, although no rule excluded it.
- **Fix.** The join with the file list fails each listed key in a nested `.hopcopy/`, job state included, and the matchers of such a job apply only their rules. So the key fails by name wherever no rule excludes it.
- **Rejected.** Copying it, as 6294ea30 did. The output of `find | grep -v S2` names the receipts, which name the keys of S2, and a marker that would claim a complete copy. A failure can be corrected; a disclosure cannot.
- **Cost.** A list that `find` has made of a tree of copies needs `--exclude .hopcopy/`. The failure says so. The top-level `.hopcopy/` is still skipped, as documented.
- **Test.** `TestListedNestedRecordFailsWhereNoRuleExcludesIt`, `TestNoSelectionOrLinkReadsTheWorkFiles`.
