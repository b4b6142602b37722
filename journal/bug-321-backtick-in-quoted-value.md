# Bug 321: an update of the configuration file changes a quoted value with a backtick

- **Found by** a model testing the product.
- **Symptom.** After `init`, a remote's quoted secret that contained a backtick no longer worked.
- **Cause.** Since the fix of bug 289, `SetValues` keeps the quotes in the value. The library wraps a value with a backtick in `"""`, so the inner quotes become part of it.
- **Fix.** Such a value is written without its quotes, so the library's are the only ones.
- **Cost.** None since the fix of [bug 365](bug-365-backtick-and-comment.md).
- **Test.** `TestUpdateKeepsAQuotedValueWithABacktick`.
