# Bug 411: the status of a paused job hid its missing mark

- **Found by** a model testing the product.
- **Symptom.** A job had paused for its cap, and the coordinator restarted before its work store was mounted. The status advised a higher cap, which forfeited the rest of the earlier one.
- **Cause.** Only a job that was paused for its [missing mark](bug-356-spend-on-a-mount-point.md) named it. One that was paused already kept its reason and next step.
- **Fix.** While the mark is missing, the status of a paused job says so, and its next step is the mount. The earlier reason returns with the mark.
- **Cost.** None. A script that raises the cap without reading the status still forfeits it.
- **Test.** `TestStatusOfAPausedJobNamesItsMissingMark`.
