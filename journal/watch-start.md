# What may end a watch at its start

**Rule.** Only input that an edit must repair exits with 2, after which systemd does not restart the watch. One partner's store holds up no other.

| Problem | Options | Choice |
|---|---|---|
| Which errors are transient | Classify the errors of each credential provider, or classify by the step that failed | By step. The SDKs have many providers, and a `credential_process` has only an exit code. A denial or a missing mount is also repaired without an edit |
| A destination whose region is unknown | Omit it and restart the watch when it answers; or keep it without a region | Keep it. A restart would serve partners that a later filter has superseded, and resume paused jobs. An omitted partner's jobs would be canceled, and a rule that moves from its filter to another would go unnoticed |
| A failed access check | Repeat it before each submit, or leave it to the job | The job. Its failure posts an event, and has a backoff |

The cluster identifies a destination by its region too. So if the filter of a partner is edited while its region is unknown, the cluster sees another filter at another destination,
and the watch exits with 2. The message says to declare the region. That errs on the side of sending nothing.

No option but the chosen ones was built.
