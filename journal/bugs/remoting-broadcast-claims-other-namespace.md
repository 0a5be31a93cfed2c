# A broadcast consumer claimed its topic for another namespace

- **Found by:** An independent model that tried to break the fix of namespaces. Its script was lost, and the symptom was reproduced again.
- **Symptom:** With broadcast consumers of two namespaces in one process, the first namespace came to own the second's topic.
- **Cause:** Broadcast consumers keep the instance name `DEFAULT`, so they share one `MQClientInstance`, whose `NamespaceRpcHook` states the first one's
  namespace in every request. A route query claimed its topic for that namespace, and a heartbeat its groups.
- **Test:** `NamespaceTest#broadcastConsumersOfOneProcessKeepTheirOwnNamespaces`.
  It failed without the fix.
- **Fix:** A route query neither claims nor checks a namespace. Sends and heartbeats make the claims, and a broadcast consumer is first asked for its own
  namespace (request 307), which then applies to its requests.
- **Elsewhere:** Producers and clustering consumers get an instance of their own, unless the application gives them one instance name.
- **Cost:** One request for each connection and broadcast consumer with a namespace. A topic's first send waits for the controller, instead of its route query.
- **Further case, fixed:** A pull consumer without registered topics claimed nothing, and got another namespace's messages until its node had learned of that one's claim.
  Its pull of an unowned topic now makes the claim, for the namespace in its report (`NamespaceTest#pullConsumerClaimsItsTopicBeforeAnotherNamespaceSends`, which failed before).
  Like a heartbeat, it waits at most 0.5 s for the controller.
- **Lite-pull before its first heartbeat, partly fixed:** It claimed nothing, because a report changes a clustering one's offsets. A query for the group's offset now shows that it is clustering, so its stated namespace counts.
  Without a query or a seek, it is a broadcast consumer, and is asked. `NamespaceTest` has both cases, which failed before.
- **What remains:** After a seek, both kinds send the same requests (`NamespaceTest#litePullConsumerThatStartsWithASeekClaimsItsTopicBeforeItsHeartbeat`, an expected failure).
  Claiming the stated namespace would bring back the first symptom. Refusing the pull would stop a program that seeks in a topic of producers without a namespace, for up to 30 s.
