# Bug 495: a geo-redundant Azure account's fees passed no meter

- **Found by** a model's review of the providers' documentation. Reproduced with a proxy that reports the SKU: the quote and the meter had $0 for each GB written.
- **Cause.** No code read the account's redundancy.
- **Fix.** Get Account Information, which a container SAS may call, gives the SKU. For GRS and GZRS, quotes and meters add $0.02 for each GB written, and a restored copy pays twice the storage.
  An account that does not answer counts as geo-redundant. The client records the price in the location's fees; without that check, a gateway reads it. See [the rule](metered-spend.md).
- **Cost.** Higher quotes for such accounts, and for Azurite, which reports RA-GRS. The price is a third party's figure for West Europe; as with the other fees, dearer regions are not modelled.
- **Test.** `TestGeoRedundantAccountIsQuotedAndMetered`.
