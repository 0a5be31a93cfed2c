package io.pomelo.grpctests;

import io.pomelo.peers.rocketmq.RocketMqAdmin;
import java.io.IOException;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Gives each test its own topic and group on the {@link GrpcTarget} that all tests share. */
public abstract class GrpcScenario {
  protected GrpcTarget target;
  private RocketMqAdmin admin;
  protected StockClients clients;

  @RegisterExtension
  final BeforeEachCallback targetLookup =
      context ->
          target = context.getRoot().getStore(Namespace.GLOBAL).computeIfAbsent(GrpcTarget.class);

  @BeforeEach
  void createTopicAndGroup() {
    admin = new RocketMqAdmin(target.getNameServers());
    clients = new StockClients(target.getEndpoints());
    createTopic(clients.topic, 4, "MIXED");
    createGroup(clients.group, false, 16);
  }

  protected void createTopic(String name, int queueCount, String messageType) {
    retryUntilSuccess(() -> admin.createTopic(name, queueCount, messageType));
  }

  protected void createGroup(String name, boolean isFifo, int maxRetryCount) {
    retryUntilSuccess(() -> admin.createGroup(name, isFifo, maxRetryCount));
  }

  /** A node gives up on a request after 2.5 s, which a busy machine can exceed. */
  static void retryUntilSuccess(ThrowingRunnable setUpStep) {
    Awaitility.await()
        .atMost(StockClients.TIMEOUT)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptions()
        .untilAsserted(setUpStep);
  }

  @AfterEach
  void closeClients() throws IOException {
    clients.close();
    admin.close();
  }
}
