# A role profile paused each run after 7 minutes, and charged it 23 hours

- **Found by.** A model testing the product.
- **Symptom.** With `role_arn` in the AWS profile, `cp` charged $4.17 for a coordinator whose credentials lasted 15 minutes.
- **Cause.** The SDK's default session is 15 minutes (`stscreds.DefaultDuration`), and the rental's length was chosen before the credentials were
  read.
- **Fix.** A role is assumed for an hour unless the profile sets a duration, and the rental and its charge end with the first credentials. A provider
  that is only a possible relay still limits the rental; `cp` names it.
- **Cost.** none
- **Test.** `TestRoleProfileGetsAnHourAndPaysForNoMore` in `test/cloud`.
- **Other providers.** Short credentials of a provider that the job does not use also shorten the rental. Reading confirms that, and it is kept: the coordinator
  may plan relays or accept jobs there, and must be able to delete their VMs. The job pays only for the shorter time, pauses without loss, and
  `init --provider` avoids it.
