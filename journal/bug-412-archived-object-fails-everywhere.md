# Bug 412: an archived object that one destination lacked failed at the other too

- **Found by** a model testing the product.
- **Symptom.** A delivered object was archived at the source, and one partner removed its copy. The other partner's report called its intact copy `failed`, and its sentinel stayed withdrawn.
- **Cause.** The listing failed the whole entry if any destination needed an archived object.
- **Fix.** It fails the entry only at the destinations that need it.
- **Cost.** None.
- **Test.** `TestArchivedObjectFailsOnlyWhereItIsMissing`.
