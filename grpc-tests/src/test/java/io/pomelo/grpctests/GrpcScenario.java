package io.pomelo.grpctests;

import io.pomelo.peers.rocketmq.RocketMqAdmin;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Gives each test its own topic and group on the {@link GrpcTarget} that all tests share. */
public abstract class GrpcScenario {
  protected GrpcTarget target;
  protected RocketMqAdmin admin;
  protected StockClients clients;

  @RegisterExtension
  final BeforeEachCallback targetLookup =
      context ->
          target = context.getRoot().getStore(Namespace.GLOBAL).computeIfAbsent(GrpcTarget.class);

  @BeforeEach
  void createTopicAndGroup() {
    admin = new RocketMqAdmin(target.getNameServers());
    clients = new StockClients(target.getEndpoints());
    org.awaitility.Awaitility.await()
        .atMost(StockClients.TIMEOUT)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              admin.createTopic(clients.topic, 4, "MIXED");
              admin.createGroup(clients.group, false, 16);
            });
  }

  @AfterEach
  void closeClients() throws IOException {
    clients.close();
    admin.close();
  }
}
