# A restarted Remoting 5.5.1 producer gets no checks until it sends (open)

- **Found by:** an independent model that used the package as an outside user. No check arrived in 70 s.
- **Cause:** `DefaultMQProducerImpl.initTopicRoute` queries only the topics of `setTopics`. Without a route, the client sends no heartbeat, so no node
  learns its producer group.
- **Client limit:** `NettyRemotingClient.scanAvailableNameSrv` connects to the name servers, but writes nothing. None of the seven requests that
  `ClientRemotingProcessor.processRequest` accepts makes the client query a route, send a heartbeat or name its producer groups.
- **Rejected without an attempt:** sending every unanswered check on every silent connection. The node knows neither the protocol nor the credential of
  such a connection, and a check contains the message's body.
- **Workaround:** `producer.setTopics(...)`.
- **Test:** `ClientOptionTest.restartedProducerWithoutTopicsGetsChecks` is expected to fail.
