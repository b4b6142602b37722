# Bug 151: two remotes of one name were merged

- **Found by:** a model testing the product.
- **Symptom:** A copied `[boston]` section that was not renamed sent the data to the second section's `url`. A repeated key, a `[DEFAULT]` section and
  a comment after a value were misread as silently.
- **Cause:** The INI parser merges sections and keys, and inline comments are off because a secret may contain `#`.
- **Fix:** Each of the four is an error that names the section. A `#` or `;` counts as a comment only after a space.
- **Cost:** None.
- **Test:** `TestAmbiguousSectionIsRejectedByName`.
- **Second check:** It showed that even a quoted value could not contain ` #`. It now can (`TestQuotedValueMayContainACommentCharacter`).
