# Dead letters, resets by time and expiry scans

## Problem

A dead letter is a message that nobody has handled, yet it expired by age unless a letter in the same broker group had been resolved.
`redeliver` removed a letter even if the group then skipped the original. `--republish` trusted properties that any consumer of the
group can write. `reset --to-time` compared send times, and so skipped what became visible later. An expiry scan was discarded by any
metadata or subscription change.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Retaining letters | The leader's scan counts `%OPERATOR%` as subscribed to every dead-letter topic. It needs no format change, and covers existing topics | Creating that subscription with the topic can be refused by limits, and undone by `consumer-group delete` |
| What resolves a letter | Only an acknowledgement by `%OPERATOR%` | Any subscription: a group that only logs the letters would let them expire |
| Letters that expired earlier | The leader finds each queue's first unexpired offset, and counts the rest as resolved | Without this they would raise the alert for good, and retain every later letter |
| Redelivery | A copy in the retry topic, which only the group reads and no filter applies to; else the original, checked by the leader | Always a copy: ordered consumers of version 0.1 do not read that topic. Retaining originals pins every later message of their queues |
| A changed SQL filter | The broker records when its hash changed, and refuses older letters | The broker has only the hash, so it cannot evaluate the filter |
| Forged letters | On a secured cluster, send the original that the letter names, if the group subscribes to its topic | Checking the named topic alone still lets a consumer write any content to a topic that it may only read |
| Reset by time | The first message whose own time or whose command's timestamp qualifies | Command timestamps alone trail by up to a second, and would skip or replay plain messages. A timestamp in each index entry costs every message |
| Expiry scans | Apply skips the topics that changed since the scan began | Revalidating on the leader still loses to a change that is in flight, and so to any steady rate of changes |

A commit or a firing has no time but its command's, so a reset replays those of the preceding second too.

## Wrong guess

The metric first had a series only for groups with a dead-letter topic. The test that compares the alert rules with a real scrape
failed, and an alert on an absent series cannot be told from a broken exporter, so every group now exports 0.
