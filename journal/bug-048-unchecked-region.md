# A bucket's declared region was not checked with the recommended grants (partly fixed)

- **Found by.** A model testing the product.
- **Symptom.** By reading: with the grants that `doctor` printed, the region of a Cloud Storage bucket or an Azure container is unknown, so a wrong
  declaration bills traffic outside the cap. For a multi-region bucket, `cp` rented a coordinator that could start no gateway.
- **Cause.** Object permissions do not cover the bucket's location. A name such as `gcp:us` is no region of Compute Engine.
- **Fix.** A job refuses a Cloud Storage bucket whose grant lacks `storage.buckets.get`, and the printed grant includes it. `cp` rents nothing for a region without a quota.
- **Remains.** No grant shows the region to a container SAS. The owner of a public dataset grants nothing to one user, so anonymous and requester-pays access
  to Cloud Storage is trusted too.
- **Rejected.** Refusing every unknown region would exclude every container SAS, which is the documented access to a partner on Azure. Such a SAS can call
  Get Account Information, but that returns the SKU and the kind of the account, and no region. Accepting a member region for a multi-region bucket
  would put the provider's transfer fee outside the cap, because no plan prices traffic between a bucket and its gateway.
- **Given up: hidden regions.** Metering each byte under a SAS at an assumed highest transfer price of $0.16 per GB was built. A job of 100 MB to a correctly declared container then counted $0.0333 instead of $0.0175
  as spent. That is $16,000 for 100 TB that no provider bills, so such jobs would pause at caps that work today, and their spend would be wrong. No response to these grants names the region, so the two cases cannot be told apart.
- **Multi-region buckets.** A rented cluster refuses them before it rents anything, which breaks no promise.
- **Cost.** A Cloud Storage grant with only object permissions is not enough.
- **Tests.** `TestGrantThatHidesTheDeclaredRegionIsRefused`; `TestKnownBug048DeclaredRegionIsTrustedIfTheGrantHidesIt` shows what remains.
  `TestQuotaWithoutRoomForAGatewayRentsNothing` covers the refusal, and the `doctor` example of `docs/partners.md` shows the grant.
