# Handshakes on the peer port took the replica thread's time

- **Found by:** a model that read the documented limits of security.
- **Symptom:** Three processes without a certificate made 692 TLS handshakes a second with a leader. Its replica thread went from 3% to 67% of a core.
- **Cause:** The peer port accepted and served all connections on the replica thread.
- **Fix:** A secured node accepts them on a thread of its own. `EventLoopHandoff` moves a connection to the replica thread when a verified node has sent its first bytes.
  The same load, now 942 a second, left the replica thread at 2%. Each figure is from one run of 8 s on four shared cores.
- **Test:** `PeerNetworkTest.securedPortNeedsTheReplicaThreadOnlyForNodes` timed out without the fix.
- **Elsewhere:** The other ports have their own threads.
- **Open, without an attempt:** With `socket-transport: io_uring`, the handshakes stay on the replica thread, because such a channel [stops responding after a move](../gray-leader.md).
  `#securedIoUringPortNeedsTheReplicaThreadOnlyForNodes` is expected to fail.
- **Attempts and cost:** Netty's executor for TLS tasks would leave the accepts and, with BoringSSL, the key exchange where they were. A rate limit would also refuse nodes. A secured node has one more thread.
