# The leader's size marks were outside every share of memory

- **Found by** a model that read the code, and reproduced by the model that fixed it.
- **Symptom:** With 120,000 queues of 20 messages and a `retention-size`, the marks took about 60 of the 102 MB of a leader's live heap at 256MiB. Its followers had 40 MB.
  The marks also grew with the number of stored messages. No run exhausted the heap.
- **Cause:** Each of the three meters kept a deque of objects for each queue, with a further mark for every 4,096 messages.
- **Fix:** A queue's marks are one byte array of differences. A meter divides 524,288 marks among the queues, and each gets between 4 and 1,024.
- **Test:** `QueueMeterTest`, seen failing before. In the same run on real processes, the leader had 56 MB.
- **Cost:** With fewer marks, the leader reads more index entries to measure a long backlog that is being consumed. This was not measured.
