# Namespaces of RocketMQ clients share topics and offsets (open)

- **Found by:** a model that read the adapters.
- **Cause:** both adapters ignore the namespace field of gRPC clients and of `setNamespaceV2`.
- **No attempt:** prefixing names would separate existing clients from their messages and offsets. Storing a topic's first namespace and
  refusing others remains to be tried. It needs a way to correct a namespace that a misconfigured client has stored.
- **Workaround:** use distinct topic and group names.
- **Test:** `RepeatedSendTest.namespacesDoNotShareATopic` in `grpc-tests` is expected to fail.
