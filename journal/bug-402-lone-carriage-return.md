# Bug 402: a lone carriage return hid a setting in the configuration file

- **Found by** a model reading the code.
- **Symptom.** A setting that was repeated after a lone carriage return, or indented with a no-break space, silently replaced the first. A setting after a comment that ended in one was ignored.
- **Cause.** The parser ends a value at a carriage return, but not a comment. The check of [bug 261](bug-261-repeated-setting.md) knew only line feeds, spaces and tabs.
- **Fix.** A lone carriage return ends a line everywhere, and the check skips the same white space as the parser.
- **Cost.** None.
- **Tests.** `TestRepeatedSettingIsRejectedAfterAnyLineEndOrIndentation` and `TestCarriageReturnEndsAComment`.
