# A consumer never caught up after its handler had failed for 10 s

- **Found by:** an independent model that tested the native client.
- **Symptom:** With 8,000 keys at 10,000 messages/s, the lag grew to 878,504.
- **Cause:** Each key read its dropped messages with requests of its own, and a request of 4,096 offsets returned about one message.
- **Fix:** When 32 keys wait within 4,096 offsets, `Refetcher` also sends unfiltered requests and shares their responses among all waiting
  and running keys.
- **Test:** `MassRecoveryTest`, which needed 4,995 requests without the fix and allows 200.
- **Elsewhere:** Every other mass drop, as by a revocation or a handover, uses the same class.
- **Attempts and cost:** Rejected by reasoning: serving the keys in turn leaves many separate scans that never merge, and always starting at
  the lowest key lets one old key hold back the rest. A shared response also transfers other keys' messages.
