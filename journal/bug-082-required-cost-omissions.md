# Bug 82: a stated cap omitted user metadata and unlisted directories

- **Found by** a model testing the product.
- **Symptom.** A job of tiny objects with 7.6 kB of metadata each paused again at its required cost. So did a job whose unreadable directory had become readable.
- **Cause.** A listing reveals neither an object's attributes nor the size of a directory that failed.
- **Fix.** The required cost of a paused or refused job with a bucket source includes 10 KiB for each remaining object. That of a paused job is partial if a path failed in its listing.
- **Rejected.** Measuring the attributes: the job in the script pauses before any object is verified.
- **Cost.** The stated cap is up to $0.92 higher per million objects at $0.09/GB. Admission is unchanged, so a lower cap can still be admitted and then pause.
- **Tests.** `TestRequiredCostCoversTheAttributesOfASourceBucket`, `TestPassRemembersThatAPathFailedInItsListing`.
