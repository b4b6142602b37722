# Bug 32: `?` missed a decomposed accent

- **Found by:** a model testing the product.
- **Symptom:** `--exclude 'r?sultats/'` delivered the directory if its name was in NFD.
- **Cause:** `?`, ranges and negated classes match one code point, and only literals were expanded to both encodings.
- **Fix:** A glob with `?` or a class also matches a key whose NFC form it matches. Appending `\p{M}*` to `?` would have left ranges, negated classes
  and Hangul wrong.
- **Cost:** One normalization check for each key that such a glob does not match.
- **Test:** Two rows of `TestFirstMatchingRuleSelectsAKey`.
