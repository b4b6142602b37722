# Bug 487: a partner's report discloses directories, rules, labels and the cap

- **Found by** models that tested the product on real processes.
- **Symptom.** `job report --destination` named other partners' `--directory` values. For a job with one destination it was not redacted at all.
- **Cause.** The redaction copied the whole selection, and ran only if the job had another destination.
- **Fix.** [An allowlist](partner-allowlists.md), applied whenever `--destination` is given.
- **Cost.** The full report of a job with one destination needs the command without that flag.
- **Test.** `TestPartnerReportHasNoRuleLabelOrForeignDirectory`.
