# A deleted credential kept receiving bodies through gRPC

- **Found by:** an independent model that tested security.
- **Symptom:** after `credential delete`, `revoke` or `retire`, a producer's checker received later half messages, and a waiting poll a later message.
- **Cause:** grpc-java turns `Channel.close()` into a graceful shutdown, which waits for open calls. A telemetry stream never ends.
- **Fix:** `ChannelCloser` starts the close below the HTTP/2 handler.
- **Test:** `SecuredClusterTest#deletedCredentialReceivesNoLaterHalfMessage`.
- **Elsewhere:** the timeouts for unauthenticated and idle connections had the same call, and use the same method now.
- **Cost:** calls in progress on such a connection fail with an unknown outcome.
