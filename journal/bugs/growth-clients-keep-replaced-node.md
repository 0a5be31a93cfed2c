# Clients kept their connection to a replaced node

- **Found by:** An independent model that tested growth.
- **Symptom:** After the old node resumed, up to 16 of 20 clients could not send to a healthy group.
- **Cause:** The pool found connections by node id, and the old node kept answering.
- **Fix:** A new topology closes each connection whose node has another address than when it was opened. It needs the new client.
- **Test:** `ReplacedNodeTest`.
- **Elsewhere:** `NodeConnections` and `PeerNetwork` already compare addresses.
