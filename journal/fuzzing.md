# Fuzzing, request limits and failure scenarios

## Problem

A request is copied into the log before it is applied. If apply throws, all three replicas stop, and stop again at every replay.
Unit tests covered valid requests and a few truncated ones. Two defects were known: `CANCEL_TIMERS` accepted invented handles,
and every `IndexOutOfBoundsException` in a handler was answered as a truncated request.

## Fuzzing found only parser defects

The guess was that the request target would find the serious defects. It found none. Its inputs have a few hundred bytes, and
every defect in the next section needs megabytes, repetition or an exact future position. Those came from reading each handler and
asking what grows. They were fixed before the target first ran, so the run does not show that it would have missed all of them.

Last run of each target: 60 s, Jazzer 0.30.0, one thread of a 32-core machine that other builds were using.

| Target | Inputs run | Defects in earlier runs |
|---|---|---|
| Requests | 33,000 | None |
| Frames | 520,000 | None |
| Records | 3,580,000 | None |
| All codecs | 101,000 | `Membership.decode` threw `IllegalArgumentException` |
| Peer messages | 4,740,000 | Two invalid snapshot manifests were accepted; one named the directory itself. A list of forbidden substrings became a pattern of allowed names |
| Log | 355,000 | An undecodable manifest threw a runtime exception. A marker far beyond the files made recovery search block by block, without end. An entry with term -1 matched the index's "unknown" value |
| Identity, vote, checkpoint | 1,020,000 | An undecodable payload threw a runtime exception |
| Queue files | 523,000 | A journal entry's queue id was used as an array index |
| Compacted files | 3,320,000 | An undecodable position map threw a runtime exception |

Every file defect needed a recomputed checksum, so random damage is unlikely to reach one. They matter because only a
`CorruptionException` leads to a repair.

Two failures were wrong checks. The request target let the fuzzer open a stream with the other client's membership id. The log target
expected a lost point after damage to both the last entry and the marker that covers it; a power loss leaves the same bytes, so
recovery cannot report it. That is now a documented limit.

## Defects found by reading

| Input | Effect | Fix |
|---|---|---|
| A cancellation with a future position | The timer stored there later never fired (reproduced) | A position must precede the command |
| A 16 MiB `COMMIT_PROGRESS` or `JOIN_GROUP` | It fits a frame but no log entry, so sealing throws on the leader | 12 MiB limit before proposing |
| Control requests while the log is stalled | Unbounded unapplied bytes | `OVERLOADED` above 128 MiB |
| One queue repeated in a commit | Each repetition sorts up to 1,024 ranges during apply | One merge per queue and request |
| Rejected records that the producer never acknowledges | Unbounded heap and checkpoint | Above 262,144, the session with the most expires |
| Tag filters | Up to 2 GB within the existing limits | 262,144 tags in all |
| Check credits for new group names; sessions opened and closed on one connection | Unbounded leader heap | 1,024 groups per connection; closed senders are dropped |
| Creating and deleting large topics | Arrays indexed by queue id grow forever | 2 million ids per group. Reusing ids would remove the limit, but timers and transactions keep ids of deleted queues |
| Timers due in many different past seconds | One bucket each, and firing handles 64 buckets per command | Rejected while 16,384 seconds are pending |

Decoding is now a separate argument of each handler's registration, and only the decoder's index errors count as bad input.

## Invented timer handles

| Option | Why not, or why |
|---|---|
| Read the record before cancelling | One random disk read for each cancellation, and most timers are cancelled. An invented position looks like corruption |
| Scan the bucket | Quadratic in the timers per second |
| Limit cancellations per bucket | One client could then block everyone's cancellations |
| A keyed checksum from the broker | A value per timer in every stored response, and a replicated secret. It would not bound repeated cancellations either |
| **Chosen:** a checksum in the client's handle, and dropping unmatched positions when a bucket loads | No I/O. A mistyped handle is refused, and the set of cancelled positions stays within twice the bucket's timers plus 1,000 |

A client that writes its own frames still got `NONE` for an invented past position in a second that has timers. The broker now
[verifies the handle before it answers](bugs/broker-invented-timer-handle-accepted.md).

## Failure scenarios

The scripted scenarios found one gap in the product: clock skew was tolerated but never reported. Seeds 2 to 51 of the 24 simulated
scenarios gave two failures in 1,200 runs, both in the tests: one compared a follower before it had caught up, and one counted an
error that the simulator's own probe had caused. [test-changes.md](test-changes.md) reviews both changes.

Defects injected one at a time, each run against one scenario:

| Defect | Scenario | Failure |
|---|---|---|
| Log entries are not synced | F01 | Damage on an intact disk |
| A repeated sequence is applied again | F03 | Message stored twice |
| No pre-vote | F04 | The term changes |
| A new leader expires all leases | F05 | Three consumers join again |
| A transfer ignores the target's lag | F07 | A send takes 980 ms |
| Queue files and journals are not synced | F08 | Damage on an intact disk |
| A checkpoint omits watermarks | F12 | Offset 0 instead of 226 |
| The opposite decision succeeds | F18 | No conflict |
| Checks do not back off | F19 | 51 checks instead of at most 11 |
| Firing at 10 timers per ms | F22 | A timer is 9.1 s late |
| A bucket fires whole | F23 | A timer is 162 ms early |
| Firing by the leader's clock | F28 | A timer is early |
| A gap in sequences is accepted | F29 | A successor is stored first |
| The client's lease outlasts the broker's | F31 | Prefetched messages are handled |
