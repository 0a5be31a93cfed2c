# A refused `dead-letter add` stored a copy

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** At the limit of ranges, three failed attempts left three dead letters.
- **Cause:** The check before the copy named no offset.
- **Fix:** `CHANGE_PROGRESS` ends with offsets that are only checked. A dry-run flag would have made a leader of version 0.2 acknowledge them.
- **Test:** `OperatorCommandScenarioTest#refusedDeadLetterStoresNoCopy`.
- **Elsewhere:** `redeliver` and `--republish` use the same check.
- **Second case:** A commit that reached the limit between the check and the acknowledgement left one listed copy. The command now discards that copy,
  unless an attempt to acknowledge may have taken effect; its error then names the copy. `#deadLetterThatIsRefusedAfterItsCheckIsNotListed` failed
  without this with "Expecting empty but was".
- **No bug:** The following cases are [documented](../../docs/operators/cli.md#dead-letter) refusals or duplicates, which at-least-once delivery allows.
  The command is still refused at the limit, and names the message to resolve first. A consumer of the dead-letter topic receives the
  discarded copy. By reading, `redeliver` and `--republish` have the same race if a second operator, or the broker group's memory, takes the last
  range meanwhile. Their copy cannot be withdrawn, and acknowledging first could lose it, so their error says that a delivered letter may still be listed.
