# Bug 478: `history --partner` printed nothing for a location or a typo

- **Found by** a model testing the product.
- **Symptom.** `--partner clinic:data/inbox`, a relative path or a mistyped name gave no row and exit code 0, which reads as "this partner never got it".
- **Cause.** The value was compared as text with the resolved URL.
- **Fix.** It is also resolved as a location. By [the rule](errors-are-not-absence.md), a value that matches no destination of any recorded job is a usage error that names the newest ones.
- **Cost.** If no file of the query has the partner, the command lists the whole record, and reads one file of each job until one has it.
- **Test.** `TestSenderKeepsTheProofOfEachDelivery`.
