# Limits of security that remain

A model examined the documented limits, and changed no code for these.

| Limit | Evidence | Why it remains |
|---|---|---|
| Data directories and backups contain secrets | After `credential create` and a backup of three nodes, 15 files had the secret. The data directory and the backup had mode 700, and no node's log had it | RocketMQ's `AclClientRPCHook.doBeforeRequest` sends an HMAC that is keyed with the secret, so a hash cannot verify it. Encryption needs a key outside the data, and a backup could not be restored without it. That is a new feature, and a new way to lose data |
| One node's certificate cannot be revoked | By reading | Replacing the authority, and a rolling restart, revoke it. A revocation list would be a new feature |
| Stock Java clients verify no certificate by default | `TlsHelper.buildSslContext` uses `InsecureTrustManagerFactory` unless two system properties are set | A server cannot tell whether a client has verified it |
| A recorded Remoting signature can be replayed | `AclClientRPCHook.doBeforeRequest` signs only the request's fields and body | It has no nonce, and most requests have no time, so a replay equals a legitimate repetition. The node refuses plain text, so recording needs the previous limit |
| A recorded gRPC signature stays valid for a week | `Signature.sign` signs only `x-mq-date-time` | [A shorter limit](bugs/grpc-signature-never-expires.md) would refuse clients in other time zones, or with wrong clocks. `credential rotate` and `retire` end such a signature |
