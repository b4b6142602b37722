# An update refused a quoted value with a backtick and a comment character

- **Found by** a model testing the product.
- **Symptom.** `init` failed on a valid configuration file, and asked to quote a value that was quoted.
- **Cause.** The library writes that value in triple quotes, which its parser removes before the check for inline comments.
- **Fix.** The check accepts a value that the file has in triple quotes.
- **Cost.** None.
- **Test.** `TestUpdateKeepsAQuotedValueWithABacktick`.
