# Bug 124: a local cluster's listing passed the cap

- **Found by** a model that audited the product; the manual listed it as a limit.
- **Symptom.** Pages in flight were downloaded before they were paid for.
- **Cause.** A page's size is known only from its response.
- **Fix.** The gateway's meter holds the price of the largest page during each request, and then debits the estimated size. The quote includes one such hold. A page that fails validation is now charged too, although only one page is held for all attempts.
- **Cost.** A job needs $0.0008 more cap per distant bucket at $0.09/GB, which it does not spend. A tight cap lowers the concurrency of the listing.
- **Tests.** `TestPageIsReservedBeforeItIsRequested`, `TestRequestHoldBlocksOtherDebitsUntilItIsSettled`.
