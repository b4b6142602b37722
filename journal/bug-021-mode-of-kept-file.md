# A swapped job and `--existing skip` made private files readable

- **Found by:** A model testing the product.
- **Symptom:** Modes 600 and 700 became 644 and 755, in the origin or on a partner's equal file.
- **Cause:** Every adopted object got the source's mode and time, and every publication set the modes of its directories.
- **Fix:** An original gets no update, and a publication beside or over one adds no group or other permission. With `--existing
  skip` or `fail`, only the job's own copies are updated.
- **Rejected:** Leaving existing directories untouched: a private copy would be restored into a public directory.
- **Cost:** In a chain, added permissions need `--existing revert`. A restore into a directory stats each key and its parents.
- **Test:** `TestSwappedJobKeepsTheModesOfTheOriginals`, `TestExistingSkipKeepsTheModeOfAnotherProgramsEqualFile`.
