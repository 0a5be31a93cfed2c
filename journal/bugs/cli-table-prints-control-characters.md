# Tables printed control characters

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** U+009B and U+202E of a body reached the terminal.
- **Cause:** JSON quoting escapes nothing above U+001F.
- **Fix:** `TerminalText` escapes all controls and bidirectional overrides.
- **Test:** `OutputFormatTest.escapesC1AndBidirectionalControlCharacters`.
- **Elsewhere:** The tables of `consume` and `produce` use it too.
