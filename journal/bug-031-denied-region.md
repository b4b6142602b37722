# A running job kept using a region that had been denied

- **Found by** a model testing the product.
- **Symptom.** After a repeated `cp --deny-region` or `--strategy direct`, the rest of the data still passed the relay if no other route worked, or until another relay had booted.
  After a restart with `coordinator --deny-region`, a job finished its copy to that region.
- **Cause.** Restrictions applied only when a plan was made. Without a new plan, the old one and its VMs stayed in force.
- **Fix.** Each round of decisions first stops the gateways that the present spec or profile forbids, which removes their routes in the same commit.
  No VM is rented for a forbidden relay, whatever the old plan says. A job that loses an endpoint in this way pauses.
- **Considered.** Draining the relay: it would keep the data there for up to a minute. Restarting the whole fleet: it costs a boot even if other routes work.
- **Cost.** The chunks that the relay held are sent and paid for again.
- **Tests.** `TestJobLeavesAForbiddenRelayAlthoughItHasNoOtherRoute`, `TestJobContinuesWithoutADeniedRelay`, `TestJobPausesWhenTheCoordinatorDeniesAnEndpoint`.
