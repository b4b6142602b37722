# Bug 428: two settings on one line dropped a denied region

- **Found by:** a model testing the product.
- **Symptom:** With `HOPCOPY_DENY_REGION="a" HOPCOPY_DENY_REGION="b"` in the configuration file, a job delivered to region `a`.
- **Cause:** godotenv starts a new setting after a closing quote, and the check for repeated settings read only the start of each line. After an unquoted value, the second setting became a part of that value.
- **Fix:** A line with several settings is an error that names the line.
- **Cost:** Such a line must be split. A value that contains ` HOPCOPY_NAME=` must be quoted.
- **Tests:** `TestSecondSettingOnALineIsRejected`, `TestCommentOrQuotedValueMayContainASetting`.
