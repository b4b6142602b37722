# Bug 657: an outage of the credential provider stops a watch for good

- **Found by** a model that made a container credential endpoint answer 503 for 8 s.
- **Symptom.** The watch exited with 2, which systemd does not restart. So it did while the coordinator ran another release.
- **Cause.** Each error of the start was a usage error, unless it was a recognized outage.
- **Fix.** By [the rule](watch-start.md), a failed access to a store, a release mismatch, and any error after an edit of a file exit with 1.
- **Cost.** A watch with a mistyped source is restarted every 30 s. A `cp` without `--watch` still exits with 2 for such a provider.
- **Tests.** `TestWatchIsRestartableAfterAnOutageOfItsCredentialProvider`, `TestWatchIsRestartableAfterAReleaseMismatch`.
