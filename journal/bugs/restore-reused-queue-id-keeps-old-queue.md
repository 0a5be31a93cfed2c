# A restored group took a new queue for a removed one with the same id

- **Found by:** A model that read the code. A developer reproduced it in a broker test, with constructed metadata.
- **Symptom:** A committed message with commit order appeared in a queue that does not own its key.
- **Cause:** A restored group can skip from a queue's last open version to one in which its topic has reused the id. It compared only ids, so it saw no removal and relocated nothing.
  The controller reuses an id only after 1,023 generations of queues, so no cluster run has shown this.
- **Fix:** From format version 3, the queue table, the relocator and the subscriptions also compare the version that opened the queue.
- **Test:** `RowReuseTest#oneUpdateMayReplaceAQueueByOneOfItsTopicWithTheSameId`.
- **Failed attempt:** Changing only the first two. The subscription then kept its offset for the new, empty queue, and would have skipped messages. The test checks that too.
- **Elsewhere:** Timers and other half messages compare their position with the one at which the queue was opened.
- **Cost:** None. Earlier format versions replay unchanged, and keep the bug.
