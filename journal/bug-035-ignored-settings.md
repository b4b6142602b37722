# Bug 35: a budget in the configuration file was ignored

- **Found by:** a model testing the product.
- **Symptom:** `HOPCOPY_MONTHLY_BUDGET=$2500`, or the same setting after a remote's section, set no budget and gave no warning.
- **Cause:** godotenv expands `$2500` to an empty value, which counts as unset. Lines after a section header belong to that section, which is decoded
  only when its remote is used.
- **Fix:** `$` is masked while godotenv parses, so it is text in every setting. A `HOPCOPY_` key inside a section is an error for every command.
  Parsing the settings with the INI library instead would have lost `export`, comments after a value, and the escapes that `init` writes.
- **Cost:** None.
- **Test:** `TestDollarSignInASettingIsText`, `TestSettingAfterASectionIsRejectedByName`.
- **Second check:** It showed that `HOPCOPY_STATE_DIR=${NAME}/state`, taken as text, silently selected a new cluster. Only a `$` before a digit is
  now text, and a reference to a variable is an error (`TestSettingThatRefersToAVariableIsRejectedByName`).
