# Client connections took the last file descriptor

- **Found by** an independent model that tested limits. 4,200 idle connections stopped three nodes whose descriptor limit was 4,096.
- **Cause.** `max-connections` ignored that limit, and storage opens files on demand.
- **Fix.** `ConnectionLimits` reads the limit for each new connection, and keeps 1,024 descriptors, or half of a smaller limit.
- **Elsewhere.** A relayed client takes a second descriptor, which was [counted later](server-relays-exhaust-descriptors.md).
- **Test.** `LimitsTest#connectionsLeaveDescriptorsForFiles`.
- **Cost.** A node with a low limit accepts fewer connections than it could before.
