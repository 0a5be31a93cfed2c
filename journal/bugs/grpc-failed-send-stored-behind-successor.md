# A failed gRPC send was stored behind its key's next message

- **Found by:** An independent model that tested stock clients.
- **Symptom:** With stable addresses and a partition of 1.5 s, a FIFO consumer received 1, 2, 1, 3 for 22 of 60 keys.
- **Cause:** A gRPC send had no order scope, so it was refused only behind a send that began a whole timeout later. The proxy ends a call earlier than that.
