# Review of the client, protocol, CLI and examples

A model that wrote none of this code did the reading. A candidate counts as confirmed only if a test or a run showed it.

## Pass 1, at 0bf8aad

Read whole: `client` (consumer, filter, producer, cluster, transaction, runtime, inspection, admin), `examples`, and the `consume`, `produce`,
`inspect` and `admin` packages of `cli`. Of `protocol`, the records, frames, compression, metadata and name patterns were read, and of the rest of
both modules only the changes since fe53309.

| Candidate | Result | Test |
|---|---|---|
| Dead-lettering one message of a hung batch interrupts the call. If the handler swallows the interrupt, the other keys' messages are acknowledged | Confirmed: 2 of 3 lost. An interrupted call now acknowledges nothing | `HandlerPoolTest.batchThatSwallowsTheInterrupt...` |
| `dead-letter add` of a blocked retry names the retry topic as its origin | Confirmed: `redeliver` removed the letter and reached no handler, and `--republish` delivered it with the wrong topic and without its key. The letter now keeps the retry's origin | `RetryTopicScenarioTest.deadLetterOfABlockedRetry...` |
| A `startAtLatest()` member joins a recreated retry topic at its end | Confirmed: the retry was skipped. The first version of the test passed, because the member joined before the send | `RetryTopicScenarioTest.memberThatStartsAtLatest...` |
| Release 0.1.0 rejects a health response with a newer cause or metric | By reading its decoder. The request now carries the sender's version, and that release's `cluster health` was run against new nodes | `NodeMessagesTest.healthForAnEmptyRequest...` |
| Closing with a running call idles all of the member's queues for 10 s | Confirmed; see [hung-handlers.md](hung-handlers.md) | `HungHandlerTest.closeWaitsOneSecond...`, `ConsumerCloseTest` |
| Without the controller, `deleteSubscription` reports a missing topic and `dead-letter list` no letters, from a broker's outdated metadata | By reading; both now fail with `TIMEOUT` unless the broker knows the topic | `UnreachableControllerTest.reportsNeither...` |
| Old nodes close a connection on `EXCHANGE_COMMIT`, `RELAY` or trailing fields | Not so, by reading fe53309: they refuse that frame only, and ignore trailing bytes | |
| A send that expires in the buffer is reported before an earlier send of its key | No case found for one thread: the earlier send has the earlier deadline | |

## Pass 2, at fb917eb

Pass 1 lost messages in the consumer, so its paths that acknowledge an offset were followed again: returned calls, sealed tasks, skipped and
forwarded messages, expired gaps, and both callers of the interrupt. A temporary program then sent 200,000 messages with 300 uneven keys to three nodes,
with calls that slept for up to 7 s or failed, a 128 KiB prefetch limit, and a join or close every 3 s. It recorded each acknowledged offset that a releasing commit omitted.

| Handler | Queues | Slow calls | Skipped or concurrent | Duplicates | Not beyond the 1,024th range |
|---|---|---|---|---|---|
| Single messages | 4 | 59 | 0 | 0 | 0 |
| Single messages | 4, then 8 | 55 | 0 | 922 | 0 |
| Batches | 4, then 8 | 35 | 0 | 0 | 0 |
| With a flush | 4, then 8 | 63 | 0 | 9,024 | 0 |

The same four runs with `BEGIN_LEAVE`, which they sent 29 times, skipped nothing either. Their 15,135 duplicates were all beyond that range too.

This pass found no lost message. It confirmed one stopped key: after a reset past a hung call's message, the key waited for that call, and the
message could no longer be dead-lettered. The call is now interrupted (`HungHandlerTest.keyContinuesAfterAResetPastTheMessage`).

A reader without a group kept its offsets across a restore, and skipped the new messages below them without an error. Continuing from the start would
repeat the whole topic, and no node knows the backup's end offsets, so it now terminates (`RestoreScenarioTest.readerTerminates...`).

## Not fixed

By reading: `message find --key` decides from samples whether a topic has RocketMQ's `KEYS`, and misses a key if none of the sampled messages has that property.

## Changed tests

These are as strict as their originals: `OrderedDispatchTest.tagsAreComparedExactly...`, `MessageTest.roundsDueTimeUp`, the first case of
`RandomFaultTest`, `ProducerTest.lookupDoesNotDelayCachedTopics`, `ShopTest`, and the scripted nodes' refusal of `RELAY` and `EXCHANGE_COMMIT`.
