# An Azure work store that a key opens failed on the rented coordinator

- **Found by.** A model testing the product.
- **Symptom.** After `az login`, the coordinator could not open its work store and deleted itself.
- **Cause.** The exported `AZURE_SUBSCRIPTION_ID` made the store look up its region through the default credential chain, which has nothing on the VM.
- **Fix.** With an exported token, the subscription has a variable that only the driver reads. `init` has checked the region.
- **Rejected.** Treating a failed lookup as an unknown region would skip the region check of other stores during an outage.
- **Cost.** none
- **Test.** `TestExportedAzureTokenLetsAKeyOpenTheWorkStore` in `test/cloud`.
