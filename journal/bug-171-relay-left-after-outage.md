# A provider's outage left a relay billing without end

- **Found by.** A model testing the product.
- **Symptom.** After 400 s of errors from Akamai's API, the coordinator deleted itself with most of its rental unused, and the relay remained.
- **Cause.** It tried once to delete the remaining gateways, and only logged the failure. A command's attempt was not repeated either.
- **Fix.** The coordinator tracks the gateways whose deletion is unconfirmed, and repeats those deletions until a minute before its deadline.
  `rental.json` makes each command repeat a failed attempt.
- **Rejected.** Repeating the listing of every provider would keep the coordinator for hours because of an expired login that the job never used.
- **Cost.** During such an outage the prepaid coordinator stays, and commands wait for it.
- **Test.** `TestShutdownDeletesItsGatewaysAfterAnOutageAndIgnoresUnusedProviders`, and
  `TestLaterCommandRepeatsAFailedDeletionAfterTheLostJobHasEnded` in `test/cloud`. Each fails without its part of the fix. A test with a job that
  stays lost does not, because each command then deletes the gateways anyway.
