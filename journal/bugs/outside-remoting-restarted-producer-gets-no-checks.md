# A restarted Remoting 5.5.1 producer gets no checks until it sends (open)

- **Found by:** an independent model that used the package as an outside user. No check arrived in 70 s.
- **Cause:** `DefaultMQProducerImpl.initTopicRoute` queries only the topics of `setTopics`. Without a route, the client sends no heartbeat, so no node
  learns its producer group.
- **Client limit:** `NettyRemotingClient.scanAvailableNameSrv` connects to the name servers, but writes nothing. None of the seven requests that
  `ClientRemotingProcessor.processRequest` accepts makes the client query a route, send a heartbeat or name its producer groups.
- **Failed attempt:** a build sent the check of every open transaction, each 3 s, on every connection that had written nothing for 2 s. A plain socket without
  a credential then received a message's body. In its one run, on a busy machine, the producer also got no check within the test's 12 s; that was not examined.
  A check without the body is no alternative, because `ClientRemotingProcessor.checkTransactionState` passes it to the application, which could answer wrongly.
- **Workaround:** `producer.setTopics(...)`.
- **Test:** `ClientOptionTest.restartedProducerWithoutTopicsGetsChecks` is expected to fail.
