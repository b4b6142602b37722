# `verify URL` priced another region

A model found it by testing the product. Without `REGION=`, a bucket in `sa-east-1` was priced as `us-east-1`, 40% too low,
because `verify` never asked the bucket. It now uses the lookup of `cp`, which opens the bucket once more. If the region
stays unknown or is not in the profile, the output says that the prices are assumed.

Test: `TestVerifyPricesTheRegionOfItsBucket`.
