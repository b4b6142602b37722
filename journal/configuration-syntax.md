# The syntax of the configuration file

## Problem

`HOPCOPY_WEBHOOK=URL;HOPCOPY_MONTHLY_BUDGET=5` set no budget, and gave no error. It was the fifth way to lose a setting, after bugs 35, 261, 402 and 428.
Each earlier fix added a regular expression that rejected one more form before godotenv and the INI library saw the file.
Both libraries accept almost anything, so that list could not become complete. Reading their sources showed more:

| Text | What happened |
|---|---|
| `[boston] region = a` | The rest of a header's line was dropped |
| A value that starts with a backtick or `"""` | It swallowed the following lines, or dropped the text after its closing quote |
| `region = a`, and later `region =` | The empty value won. The check for repeated keys did not see empty values |
| `endpoint = a; encryption_key = b` | The second key became a part of the first value |
| `[ boston ]`, `[cluster rentd]` | A section with a space in its name was ignored |

## Options

| Option | Outcome |
|---|---|
| Add `;` to the expression of bug 428 | Not built. It leaves `,`, `&` and the table above |
| TOML with a strict decoder | Not built. Every existing file would need a migration, and the settings would no longer have the form of the variables that they stand for |
| Describe the valid lines instead of the invalid ones | Chosen |

A line is blank, a comment, a header or one assignment, and must match as a whole. An unquoted value may not contain another setting, whatever
precedes it. Once a line has matched, its value is one submatch, so godotenv and the masking of `$` for it are gone. The INI library still
decodes and writes the sections. A byte order mark selects the encoding, through `x/text`.

## Cost

A value that spans lines, a `;` comment after a header or a setting, and a value that starts with an unmatched quote are now errors.

## Tests

`TestSettingIsNeverSwallowedByThePrecedingText` combines 12 preceding texts, 15 separators and 3 spellings. The file must be rejected, or have the setting.
