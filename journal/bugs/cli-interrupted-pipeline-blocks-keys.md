# A closed pipe left the transactions of `produce` open

- **Found by:** an independent model that tried to break the fixes of the command line.
- **Symptom:** Ctrl-C on `produce | cat` left 1,071 and 1,767 `"commit"` transactions open.
- **Cause:** A failed write ended the command at once, and so bypassed [the shutdown hook](cli-stopped-produce-blocks-keys.md).
- **Fix:** It ends the input instead. The command fails after the lines that it has sent are decided.
- **Test:** `CommandSafetyTest.produceDecidesWhatItHasSentAfterItsOutputIsClosed`.
- **Elsewhere:** A failure to read the input already waited for them.
