# A node without its peers relayed no check of a healthy group

- **Found by:** an independent model that tested [the wait for a majority's clocks](remoting-restarted-slow-clock-fires-timers-early.md), which caused it. No release had it.
- **Symptom:** Two nodes of a group were down before the third had a RocketMQ client. A gRPC producer on that node got no check of its transaction in another group, so the message stayed hidden until a peer returned.
- **Cause:** Checks, retries and relative delays waited for the clocks of the node's own group.
- **Fix:** While those are too few, the node reads another group's clocks, as the node of a removed group did.
- **Test:** `WrongClockScenarioTest#nodeWithoutItsPeersTakesTheTimeOfAnotherGroup`.
- **Cost:** Each poll of such a node first tries its own peers, which takes 500 ms if they are silent.
