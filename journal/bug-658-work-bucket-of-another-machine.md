# Bug 658: a verification on another machine stops a rented cluster's watch

- **Found by** a model that ran `verify --max-cost` with a copy of the configuration.
- **Symptom.** Every later submit of the watch failed, because the monthly budget covered a work store that its file lacked.
- **Cause.** The verification created a work bucket in the partner's region, and recorded it only in its own machine's file.
- **Fix.** The registry entry of a region holds the URL of its work store. A machine adopts it if it is the bucket that hopcopy itself names for that region.
  The name alone is not enough: an abandoned bucket of that name may exist beside a work store that a user has named, and would hide spend.
- **Cost.** One more listing of each registry before a rental. An empty entry of an earlier release is refused as before, until the next rental in its region fills it. Earlier releases ignore the content.
- **Test.** `TestCopiedConfigurationAdoptsTheWorkBucketOfAVerification`.
