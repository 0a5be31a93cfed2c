# Relayed clients took the last file descriptor

- **Found by** an independent model that tested the [descriptor reserve](server-connections-exhaust-descriptors.md). With a limit of 4,096,
  1,500 direct and 1,500 relayed connections stopped each of two followers.
- **Cause.** The outgoing connection of a relay was not counted.
- **Fix.** `ConnectionLimits.admitRelay` counts it until the client closes, and closes a client for whose relay there is no descriptor.
- **Elsewhere.** The target of a relay already counts its end.
- **Test.** `LimitsTest#relayedClientHoldsTwoDescriptorsUntilItCloses`. On real processes, no node exited.
- **Cost.** A node near its descriptor limit relays fewer clients.
