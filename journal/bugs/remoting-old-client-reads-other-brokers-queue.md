# A client before 4.9.5 was served another broker's queue

- **Found by:** An independent model that tested stock clients.
- **Symptom:** After `remove-group`, `add-group` and `rebalance`, a 4.9.4 consumer's pulls of `group-1` were served from `group-0`. It committed that queue's offset in its own, and 200 of 440 messages reached no consumer.
- **Cause:** A request without a broker name was refused only while the node served two brokers. The client's route still led there after another group had taken the broker over.
