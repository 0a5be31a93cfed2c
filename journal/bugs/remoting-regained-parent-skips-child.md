# A Remoting consumer that regained a split's parent skipped the child's messages

- **Found by:** An independent model that tested stock clients.
- **Symptom:** A push consumer had buffered a backlog from before a split. Another member finished the parent and left. When the first regained it, the child's offset jumped to the end, and about 250 of 600 messages reached no listener.
- **Cause:** `ServedOffsets` took every commit within a served run for the client's own work. The client had discarded its buffer, and had only adopted the group's offset. A reset of the parent and a lite-pull seek had the same effect.
