# Bug 124: a local cluster's listing passes the cap (open)

- **Found by** a model that audited the product; the manual lists it as a limit.
- **Symptom.** Pages in flight are downloaded before they are paid for.
- **Cause.** A page's size is known only from its response.
- **Options, none built.** Hold the price of the largest page in the meter during each request. The quote must then include that reserve, or a small job pauses at its stated cap.
- **Test.** `TestKnownBug124PageIsDownloadedBeforeItIsPaidFor`.
