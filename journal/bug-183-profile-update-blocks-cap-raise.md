# After an update of the profile, a running rented job's cap could not be raised

- **Found by.** A model testing the product, before the check was released.
- **Symptom.** `job resume --max-cost` failed with "another profile or other prices", although the command chose none.
- **Cause.** The check of the profile's digest also applied to an active job, which keeps its coordinator's prices either way.
- **Fix.** For an active job, it applies only to a command with `--profile` or `--prices`.
- **Cost.** none
- **Test.** `TestCapOfARunningJobCanBeRaisedAfterAProfileUpdate` in `test/cloud`.
