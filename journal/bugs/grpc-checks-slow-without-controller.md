# Without the controller, a node relayed two gRPC checks a second

- **Found by:** an independent model that tested clients and connectors. About a tenth of 1,200 transactions were resolved in 60 s.
- **Cause:** each read of a half message first waited for the controller's latest metadata.
- **Fix:** the read uses the cached metadata. The Remoting relay already did. The recall of a retried Remoting timer still waits for the controller.
- **Test:** `CheckStreamTest`.
- **Cost:** none known.
