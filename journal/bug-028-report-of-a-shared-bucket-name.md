# Bug 28: a partner's report listed another partner's keys

- **Found by:** a model testing the product.
- **Symptom:** With `ghent:data/inbox` and `seoul:data/inbox` on two servers, `job report --destination seoul:data/inbox` had the rows of both.
- **Cause:** Destinations were selected, counted and mapped to stores by URL alone.
- **Fix:** A location selects by URL, region and service, and must match exactly one destination. Counts and provider checksums use the destination's
  index.
- **Cost:** None.
- **Test:** `TestReportTellsApartTwoServersWithOneBucketName`.
