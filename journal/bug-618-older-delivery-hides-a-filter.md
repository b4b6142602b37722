# Bug 618: an older unrestricted delivery hides a partner's restriction

- **Found by** a model's test of the product. 6294ea30 has it too.
- **Symptom.** A partner got reports with `+ **`, and later runs with `- S2/`. A job of the runs to the reports' destination with `+ **` sent `S2/`. So did one from a nested source to a new destination.
- **Cause.** The check took the most specific [record](recipient-records.md), however old, and stopped if that was unrestricted.
- **Fix.** A job that follows an unrestricted delivery is compared with the partner's later restricted one from the same, an enclosing or a nested source, or from that source's series.
- **The first fix** exempted a job that continues the partner's former mapping, because that cannot be told from a second, standing delivery under one name. So an outdated file still leaked.
  The exemption assumed that a refusal would stop such a delivery in every week. It stops it once: under a new name, it passes from then on.
- **A regression,** which a tester found: `study1` and `study2` look like a series, so a filter for the second refused the standing delivery of the first. A job that repeats its own source ignores its siblings.
- **Cost.** One more lookup for each named destination. A partner that gets one source both whole and filtered needs two names.
- **Tests.** `TestOlderUnrestrictedDeliveryHidesNoRestrictionOfAPartner`, `TestOutdatedFileDoesNotContinueAPartnersFormerUnrestrictedDelivery`.
