# A Java gRPC client's `close()` never returned

- **Found by:** an independent model that tested the gRPC connector. It had also hung one CI run in `GrpcFailoverTest`.
- **Symptom:** `close()` within a second of a node's death waited forever in `RpcClientImpl.shutdown`.
- **Cause:** `ClientSessionImpl.renewRequestObserver` reopens an ended telemetry stream after 1 s, also during `close()`, and nothing closes the new one.
  Only the server can end it, but the node ignored heartbeats and `NotifyClientTermination`.
- **Fix:** the node keeps one record for each client id. It ends the streams of a client that has announced its termination, or has made no call for 33 s.
  The second rule is needed because the reopened stream can reach a node that missed the announcement.
- **Test:** `TelemetryStreamTest`. The tests and the benchmark driver now also close stock clients with a timeout.
- **Elsewhere:** telemetry is the only call without a deadline; a poll ends after at most 2 minutes.
- **Cost:** such a `close()` can still take 34 s. A client that was paused for longer reopens its streams.
