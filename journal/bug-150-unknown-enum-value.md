# Bug 150: the API took an unknown `existing` policy for `revert`

- **Found by:** a model testing the product.
- **Symptom:** `"existing": 9` was accepted, and a swapped job then overwrote an edited original.
- **Cause:** The strict codecs rejected unknown fields, but not unknown enum numbers.
- **Fix:** They reject both, for every request.
- **Cost:** None.
- **Test:** `TestUnknownEnumValueIsRejectedByName`.
