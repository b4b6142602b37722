# Bug 178: a mistyped URL was printed with its token

- **Found by** a model testing the product.
- **Symptom.** The errors for `az:/CONTAINER?sig=...` repeated the signature.
- **Cause.** Only text with `://` was checked for a credential.
- **Fix.** A signature is also rejected after `NAME:`, which covers a remote's path.
- **Cost.** None.
- **Tests.** `TestURLWithACredentialIsRejectedWithoutRepeatingIt`.
