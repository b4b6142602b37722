# The cap stated before any listing omits the comparison of existing copies

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** With 3,000 small files, equal copies without receipts and S3's request prices, a cap that did not cover the listing was refused with "a cap of $0.01981 would be accepted". A job at that cap spent $0.0037 and was refused with $0.02245, which sufficed. In one run it was admitted and paused instead.
- **Cause.** `measureFullDemand` in `cp` prices a copy of each source object. It adds nothing for a destination object that the job must compare, which can cost more requests than a copy. It is a remaining case of bug 307.
- **Fix.** If a destination is a directory with objects, or a bucket, which `cp` does not list, the demand also compares every object twice, once for each listing.
- **Cost.** The stated cap is an upper bound, and for tiny files about three times that of a copy: $0.176 for a job that spent $0.058.
- **Test.** `TestFullDemandIncludesTheComparisonOfCopiesThatMayExist`.
