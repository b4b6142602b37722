# An object that had left the source was published from its staged parts

- **Found by:** A model testing the product.
- **Symptom:** After a pause, a completion replaced the destination's object, also a partner's edit, although the source no longer
  had the key.
- **Cause:** A task whose parts were all staged never read the source.
- **Fix:** Such a task stats the key first, and fails it by name if it is gone.
- **Cost:** One request for each object that spans segments.
- **Test:** `TestStagedObjectThatLeftTheSourceIsNotPublished`. The two exemptions in the model of `TestRandomWeeksAgreeWithAModel`
  are removed.
