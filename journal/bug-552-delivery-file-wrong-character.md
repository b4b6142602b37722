# A delivery file's error named a character that it lacks

A model found it by testing the product. A typographic quote was reported as U+00E2, because the TOML parser formats the first
byte of a character as a code point. The error now has the character that is decoded at its position, or the byte if
that is not UTF-8. It costs nothing.

Test: `TestSyntaxErrorNamesTheWholeCharacter`.
