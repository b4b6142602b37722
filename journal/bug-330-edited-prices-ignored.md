# A running local cluster ignored an edited prices file

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** After `cluster up --prices FILE` and an edit of that file, `cp --prices FILE` ran at the old prices, so its cap did not hold at the new ones. So did `--profile`.
- **Cause.** A command compared only the paths with those of the running cluster, which uses its own copies.
- **Fix.** A command that may spend also compares the profile that it names with a digest of the one from the start, and exits with 2 if they differ. Status, pause and cancel still work.
- **Cost.** Such a command reads the profile once more.
- **Test.** `TestProfileAndPricesThatChangedSinceTheStartAreRejected`.
