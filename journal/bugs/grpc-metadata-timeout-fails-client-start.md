# A timeout inside a node failed a gRPC client's start

- **Found by:** the full test suite on a saturated machine.
- **Symptom:** Three push consumers with a request timeout of 20 s failed to start, with "Stream is already completed".
- **Cause:** The node's metadata lookup timed out after 2.5 s, and the node ended the telemetry stream. `ClientSessionImpl.onCompleted` reopens a stream only for a running client.
- **Fix:** `GrpcCall.retryUntilDeadline` repeats a lookup while the client's deadline allows it.
- **Test:** `GrpcFailoverTest#metadataTimeoutEndsNoTelemetryStream`.
- **Elsewhere:** Route queries, a subscription's first poll and a member's start had the same fixed timeout, and now repeat too. A timeout of the format version query
  left a FIFO push consumer retrying by itself until its next settings request; the node now sends new settings once it knows the version. These have no test of their own.
- **Why the machine was saturated:** The module is configured for three tests at a time, but JUnit's fork-join pool added a thread for each blocked one, and about 40 ran at once. It now uses a fixed pool.
- **Cost:** A client with a long timeout learns of an outage later.
