# `transaction list --blocking` omitted a transaction of a sealed queue

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** Its waiting count was 0, although a message of its key waited in the successor.
- **Cause:** The leader counted only the half message's own queue.
- **Fix:** The client searches the successors, which may be in other groups, for each held key. Calling every half message of a sealed queue blocking
  would list transactions that block nothing.
- **Test:** `SplitTransactionScenarioTest#waitingCountIncludesTheSuccessors`.
- **Elsewhere:** The console uses the same listing. `message find` still calls the message `visible`, which it is for unordered consumers.
- **Cost:** A few searches for each held key.
- **No bug:** The searches need the permission to consume the topic. Without it, the count omits the successors, as [documented](../../docs/operators/cli.md#transaction).
