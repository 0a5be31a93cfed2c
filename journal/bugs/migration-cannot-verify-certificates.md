# The migration could not verify certificates

- **Found by:** a model that ran a migration to a secured cluster.
- **Symptom:** With the client's options for verifying certificates, the command refused the right one, and ended with a stack trace.
- **Cause:** Netty 4.2 checks host names by default, and `NettyRemotingClient` gives it none.
- **Fix:** The command turns that check off, as it is in the Netty of RocketMQ's own release. The authority is still verified.
- **Test:** `MigrationScenarioTest#verifiesTheCertificatesOfASecuredTarget`, with the right authority and with another.
