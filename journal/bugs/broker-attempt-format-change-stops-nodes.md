# A new byte in a logged command stopped nodes with data of an earlier build

- **Found by:** An independent model that tested [the change](grpc-transaction-delivered-twice.md). No release has that command.
- **Cause:** Each attempt in command 232 gained a field, so the replay of older ones failed.
- **Fix:** The field is a third value of the attempt's first byte.
- **Reproducer:** It still fails, probably at the checksum that term boundaries have gained since. Those too exist only in unreleased builds, so they get no migration.
- **Test:** `SendAttemptTest#attemptOfAnEarlierBuildDecodes`.
