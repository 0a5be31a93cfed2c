# A restarted Remoting 5.5.1 producer gets no checks until it sends (open)

- **Found by:** an independent model that used the package as an outside user. No check arrived in 70 s.
- **Cause:** `DefaultMQProducerImpl.initTopicRoute` queries only the topics of `setTopics`. Without a route, the client sends no heartbeat, so no node
  learns its producer group.
- **No attempt:** `NettyRemotingClient.scanAvailableNameSrv` suggests that the client connects to its name servers. A node could send checks on silent
  connections, but knows neither their protocol nor their credential, and a check contains the body.
- **Workaround:** `producer.setTopics(...)`.
- **Test:** `ClientOptionTest.restartedProducerWithoutTopicsGetsChecks` is expected to fail.
