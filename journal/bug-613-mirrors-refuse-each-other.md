# Bug 613: two mirrors with `--delete-excluded` refuse each other

- **Found by** a model's test of the product.
- **Symptom.** Mirrors of `data/a` and `data/b` with different globs each failed after the other had run.
- **Cause.** The fix of 482 applied a withdrawal's `--include` and `--exclude` globs to every root of its mapping and to every new sibling.
- **Fix.** Those globs do not bind a separate copy of other data. See [the rule](recipient-records.md).
- **Cost.** A new directory of the same mapping needs `--resend-withdrawn` once, because it looks like the next run. Mirrors that differ in a destination filter need partner names.
- **Test.** `TestMirrorsOfDisjointDirectoriesKeepTheirOwnGlobs`.
