# A forwarded message was stored behind its key's later ones

- **Found by:** An independent model that tested producers. After 7 s in transit, 14 of 21 keys were out of order.
- **Cause:** [The check of born times](remoting-delayed-send-stored-late.md) took the sender's process from `UNIQ_KEY`, and skipped a message whose key was another's.
- **Fix:** Such a send is compared with the others of its host, credential and producer group that have no key of their own.
- **Test:** `RepeatedSendTest#forwardedAttemptIsNotStoredBehindItsSuccessor` in `rocketmq-tests`.
- **Elsewhere:** It also covers a key that the application has assigned.
- **Cost:** Forwarders of one group behind one NAT address count as one client. If their clocks differ by over 2.5 s, each send of the slower one waits for a probe.
