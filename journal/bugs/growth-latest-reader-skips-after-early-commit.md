# A reader at the latest skipped a message behind a transaction that it had already handled

- **Found by:** An independent model that tested the operator's tools, and, as history-late-reader-skips-waiting-message, one that checked histories under faults.
- **Symptom:** After a split or a move, the reader received `created, shipped` without `paid`. The transaction was committed during the reader's start,
  or while the successor's group was down.
- **Cause:** The reader replayed only the keys that the predecessors still had when the successor's handover opened.
- **Fix:** It remembers each key that it receives from a queue that was sealed before its start, and replays those too (`StartedKeys`).
- **Test:** `SplitResetScenarioTest#readerAtLatestKeepsAKeyThatWasHandledDuringAnOutageOfItsSuccessor`.
- **Elsewhere:** [Subscriptions](growth-latest-start-skips-waiting-message.md) were already fixed. The replay also applies if the sealed queue is removed meanwhile.
- **Cost:** The reader keeps the hashes of the keys that were held at the seal.
