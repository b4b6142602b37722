# A changed VM price repriced the past

- **Found by** a model testing the product.
- **Symptom.** After a restart with another `vm_usd_per_hour`, the spend halved, or the committed amount passed the cap.
- **Cause.** An account stored its times, and took the price, the minimum billing and the increment from the present profile.
- **Fix.** The account stores all three when it is opened. A gateway whose price has risen is drained and replaced, so that its lease is not renewed below the profile's price.
- **Considered.** Changing the price in the middle of an account. Its prepaid lease could then pass the cap.
- **Cost.** An added field. An account of an earlier release takes the profile's terms once, at the first restore. A price rise costs one boot.
- **Test.** `TestRestartWithAnotherVMPriceDoesNotRepriceThePast`.
