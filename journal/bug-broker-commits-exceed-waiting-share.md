# Committed half messages exceeded the share of waiting messages

- **Found by** a model that read the code, and reproduced by the model that fixed it.
- **Symptom:** One topic's commits behind an open transaction filled `waiting_messages`, so every other topic's sends behind a transaction got `KEY_BACKLOG_FULL`.
