# Bug 101: a key rotation failed readable objects, or paused the job

- **Found by** a model testing the product.
- **Symptom.** The old key was revoked as soon as the file had the new one. The job paused, or named objects as denied.
- **Cause.** The new key takes up to 2 s to reach the leader. A denial did not wait for it, and a listing with the new key then blamed the object.
- **Fix.** If a credential that has worked is no longer recognized (401, `AuthenticationFailed`, `InvalidAccessKeyId`, `SignatureDoesNotMatch`), the request is repeated for 5 s. A denied S3 HEAD, which has no code, is repeated after a listing.
- **Rejected.** Waiting after every 403: under the least S3 grant, each missing key is one.
- **Cost.** A job whose key is revoked for good pauses 5 s later.
- **Tests.** `TestRevokedCredentialWaitsForItsSuccessor`.
