# Overload starved a light producer's large message

- **Found by** an independent model that tested the broker. Beside ten heavy producers, one that sent 2 MiB every 11 s got only `OVERLOADED`.
- **Cause.** A flow saved only 256 KiB of its share, so a larger batch waited past the timeout of 1 s. One above an equal part of the waiting memory was refused at once.
- **Fix.** `FairQueue` also keeps up to 12 MiB of savings for each flow. They pay for a large batch that arrives while the flow has none
  waiting, and admit it to separate memory if the shared memory is full. Transactions take the same path.
- **Wrong guess.** Putting every such batch into the separate memory let one producer queue more than before, which an existing test caught.
- **Test.** `AdmissionSchedulerTest#largeBatchOfLightClientOvertakesHeavyClient`. On real processes, none of the three sends failed.
- **Cost.** Waiting sends can take half as much memory again, plus one batch. A new connection starts with full savings.
