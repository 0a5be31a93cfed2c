# One paused Remoting producer limited its group to 8 checks a second

- **Found by:** An independent model that tested Remoting clients. After 60 s, over 700 of 1,200 open transactions had not reached the healthy member.
- **Cause:** Each check went to a random member. Those of the silent one soon held all 128 slots, for 15 s each.
- **Fix:** `CheckBalancer` selects a member with the fewest checks since its last answer. A silent member thus holds at most its share of the slots.
  The count outlasts a check's timeout, so a repeated check goes elsewhere. It expires a minute after the member's last check, since only that member may know a decision.
- **Rejected:** A probe of the connection would miss a member whose checker thread hangs.
- **Tests:** `SilentProducerTest` in `rocketmq-tests`, and `CheckBalancerTest`. In one run of the reproducer, 63 transactions were unchecked after 10 s, and none after 40 s.
- **Cost:** A member that drops a check may get no other for a minute. A check that goes to a silent member still waits 15 s, and then for its backoff.
