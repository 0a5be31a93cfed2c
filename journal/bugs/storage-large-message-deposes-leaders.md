# A large message on a slow link deposed every leader

- **Found by** an independent model that tested storage. At 30 Mbit/s, one message of 4 MiB caused 12 to 15 terms in 40 s, and its send failed.
- **Cause.** Heartbeats waited behind the entry's frame, and only a complete request restarted the election timer or produced a response.
- **Fix.** The peer decoder reports a frame that keeps arriving. The follower restarts its timer and repeats its last response, which
  confirms no new request. A stalled connection reports nothing, so failures are detected as before.
- **Elsewhere.** The controller shares the connection, so both replicas are told. A leader also counts such bytes from a follower, which
  may lead the other group. A pre-vote from a node's own leader now ends that leadership at once, because its other replica may keep sending.
- **Tests.** `ElectionTest#longTransferFromLeaderCausesNoElection`, `ElectionTest#longTransferFromFollowerCausesNoElection` and
  `PeerNetworkTest#reportsTheProgressOfAnIncompleteFrame`. On real processes, the send succeeded without a new term.
- **Cost.** One clock reading for each read of a partial frame.
