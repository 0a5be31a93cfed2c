# Namespaces of RocketMQ clients shared topics and offsets

- **Found by:** a model that read the adapters.
- **Symptom:** Clients of two namespaces read each other's messages, and shared a consumer group's queues and offsets. A Remoting producer also got the checks of another namespace's transactions.
- **Cause:** Both adapters ignored the namespace of gRPC clients and of `setNamespaceV2`.
- **Fix:** `TopicNamespaces` stores the first namespace of a topic, and that of a consumer group with its retry topic, as an attribute, and refuses all others.
  The controller keeps the first of two concurrent claims. `pomelo topic alter --namespace` corrects or shares the owner.
  Prefixing names would have separated existing clients from their messages and offsets.
- **Tests:** `RepeatedSendTest#namespacesDoNotShareATopic` and `#stockClientsOfASecondNamespaceAreRefusedTheTopicAndTheGroup` in `grpc-tests`, `NamespaceTest` in `rocketmq-tests`,
  and `ControllerTest#firstValueOfAMissingAttributeIsKeptAndWaitsForNoUpgrade`.
- **Elsewhere:** Routes, sends, polls, pulls, offsets, recalls, heartbeats and checks apply the rule. The older `setNamespace` prefixes names in the client.
  A client without a namespace is not restricted, since it would otherwise need the controller for each new topic, and one misconfigured client could exclude it.
- **Cost:** A namespace's first use of a name needs the controller. Namespaces that shared a name on purpose need `--namespace '*'`.
  Below format version 3, the later of two concurrent claims wins.
