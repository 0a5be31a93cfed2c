# An early Enter confirmed the migration's switch

- **Found by:** A model that read the migration. It was then reproduced with a real RocketMQ.
- **Symptom:** After an Enter during the first copy, the command moved the offsets and the timers although nobody had stopped the applications.
- **Cause:** Standard input buffered the line until the prompt.
- **Fix:** The command reads its input from the start, and discards the lines before each of its two prompts. An input that has ended is a script's, and keeps its lines.
- **Test:** `MigrationScenarioTest#enterBeforeThePromptDoesNotConfirmTheSwitch`. `#verifiesTheCertificatesOfASecuredTarget` has a script.
- **Cost:** A script that keeps its pipe open must wait for each prompt.
