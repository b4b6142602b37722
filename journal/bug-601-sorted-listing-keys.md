# Bug 601: the sorted listing altered keys that are not UTF-8

- **Found by** a model reading the codecs under [the rule](errors-are-not-absence.md). A unit test reproduced it; no server was tried.
- **Symptom.** For a server that does not list in byte order, `a\xfe` and `a\xff` became one key with U+FFFD, so neither could fail by its name.
- **Cause.** The external sort stored each object as JSON, which replaces invalid bytes.
- **Fix.** The key comes from the hexadecimal sort key.
- **Cost.** None.
- **Test.** `TestSortedListingKeepsKeysThatAreNotUTF8`.
