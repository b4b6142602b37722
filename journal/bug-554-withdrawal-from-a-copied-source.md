# Bug 554: a withdrawal deletes nothing if hopcopy filled the source

- **Found by** a model's test of the product.
- **Symptom.** It exited with 1: "the source is itself a copy".
- **Cause.** The guard against swapped arguments applied to every deletion.
- **Fix.** A named partner's excluded copies are exempt, because a delivery file has no arguments to swap. An unnamed destination keeps the guard, and the manual says so.
- **Cost.** None.
- **Test.** `TestWithdrawalFromANamedPartnerDeletesAlthoughTheSourceIsACopy`.
