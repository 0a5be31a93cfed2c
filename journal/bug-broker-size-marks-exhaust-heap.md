# The leader's size marks were outside every share of memory

- **Found by** a model that read the code, and reproduced by the model that fixed it.
- **Symptom:** With 120,000 queues of 20 messages and a `retention-size`, the marks took about 60 of the 102 MB of a leader's live heap at 256MiB. Its followers had 40 MB.
  The marks also grew with the number of stored messages. No run exhausted the heap.
