# A sentinel that was written during the listing was published without the last objects of its directory

- **Found by:** A model testing the product.
- **Symptom:** A producer finished a run between two pages of a bucket's listing. The job was `done`, with the sentinel but
  without an object that preceded it.
- **Cause:** The pages of a listing were taken for a snapshot.
- **Fix:** A sentinel that a source bucket got after the start of the listing is deferred. The listing starts at a whole second,
  so a rounded time cannot hide it.
- **Rejected:** Listing each directory again before its sentinel: that doubles the listing of a first job. A margin for clock
  skew: it would defer the sentinel of every job that its producer starts at once.
- **Cost:** Up to 1 s for each listing of a bucket with `--publish-last`. A bucket whose clock is behind the gateway's leaves a
  window of that length.
- **Test:** `TestSentinelThatABucketGetsDuringItsListingIsDeferred`.
