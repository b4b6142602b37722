# Bug 58: with a role or service account, each slow denial was retried as an outage

- **Found by** a model testing the product.
- **Symptom.** One denied object, or the 403 for a missing key under the least grant, paused the job once a request took 300 ms.
- **Cause.** The leader issued a new token for every fetch, and a request repeated its denial whenever the credential had changed.
- **Fix.** The leader keeps one issuer for each location of a job. A request repeats a denial for a changed credential only once.
- **Cost.** None. The token service gets fewer requests.
- **Tests.** `TestDenialIsFinalAlthoughEachLoadGivesAnotherCredential`.
