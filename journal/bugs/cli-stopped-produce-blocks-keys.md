# A stopped `produce` left its transactions open

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** After SIGTERM, over 200 `"commit"` transactions were open, and more messages had no result line.
- **Cause:** The command had no shutdown hook.
- **Fix:** A signal ends the input, and the command waits up to twice its timeout for the results of the lines that it has sent.
- **Test:** `CommandSafetyTest.stoppedProduceDecidesAndReportsWhatItHasSent`.
- **Elsewhere:** `consume` already had a hook, whose registration both now share.
