# Bug 473: buffered listing pages lost the archive tier

- **Found by** a model testing the product.
- **Symptom.** Above about 40,000 keys, a third of the archived objects failed in the quoting listing. A restore of $3,432 was quoted at $2,148, and admitted under $2,917.
- **Cause.** The encoding of pages that wait for their consumer listed the fields by hand, and predates `Archive` and `IsRestoring`.
- **Fix.** It stores every field, and by [the rule](errors-are-not-absence.md) its test fills them by reflection.
- **Cost.** Four bytes for each object before compression.
- **Test.** `TestCompressedPageKeepsEveryField`.
