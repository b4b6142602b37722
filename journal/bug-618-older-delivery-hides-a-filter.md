# Bug 618: an older unrestricted delivery hides a partner's restriction

- **Found by** a model's test of the product. 6294ea30 has it too.
- **Symptom.** A partner got reports with `+ **`, and later runs with `- S2/`. A job of the runs to the reports' destination with `+ **` sent `S2/`. So did one from a nested source to a new destination.
- **Cause.** The check took the most specific [record](recipient-records.md), however old, and stopped if that was unrestricted.
- **Fix, in part.** A job that starts a new mapping is compared with the partner's later restricted delivery from the same, an enclosing or a nested source.
- **Open.** An outdated file that continues the partner's former mapping still passes. It cannot be told from a second, standing delivery under one name, which a refusal would stop in every week.
- **Cost.** One more lookup for each named destination.
- **Tests.** `TestOlderUnrestrictedDeliveryHidesNoRestrictionOfAPartner`, and the script of 618 for the open part.
