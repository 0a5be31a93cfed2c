package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ProducerOptions;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.server.config.HostPort;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Node 2 is promoted, with empty nodes 0 and 1 on other addresses. The lost ones then return. */
class SupersededNodesTest {
  private final InProcessCluster cluster = new InProcessCluster();
  private List<InProcessNode> lostNodes = List.of();

  @AfterEach
  void closeNodes() throws IOException {
    lostNodes.forEach(InProcessNode::close);
    cluster.close();
  }

  @Test
  void lostNodesKeepNoLeaderAndAreReported() throws IOException {
    promoteSurvivor();
    long topologyVersion = cluster.fetchView(2).plan().topology().version();

    for (InProcessNode node : lostNodes) {
      node.start();
    }

    InProcessCluster.awaitAssertion(
        () -> {
          for (InProcessNode node : lostNodes) {
            assertThat(node.fetchStatus().broker().leaderId())
                .as("leader of a lost node")
                .isNegative();
            assertThat(node.fetchStatus().plan().topology().version())
                .isGreaterThanOrEqualTo(topologyVersion);
          }
        });
    InProcessCluster.awaitAssertion(
        () ->
            assertThat(ClusterHealth.evaluateView(cluster.fetchView(2)).causes())
                .filteredOn(cause -> cause.cause() == HealthCause.LOG_DIVERGED)
                .anyMatch(cause -> cause.message().contains("a second process of node")));
    sendMessageThroughLostNodes();
    lostNodes.forEach(InProcessNode::close);
    assertThat(lostNodes).flatExtracting(node -> node.failures).isEmpty();
    cluster.awaitHealth();
  }

  private void promoteSurvivor() throws IOException {
    cluster.startCluster(1);
    cluster.createTopic("orders");
    lostNodes = List.of(cluster.getNode(0), cluster.getNode(1));
    InProcessCluster.awaitAssertion(
        () -> assertThat(cluster.getNode(2).fetchMetadata().findTopic("orders")).isNotNull());
    List<HostPort> newAddresses = List.of(cluster.moveNode(0), cluster.moveNode(1));
    InProcessCluster.awaitAssertion(
        () -> {
          ClusterView view = cluster.fetchView(2);
          assertThat(view.listRaftGroupIds()).noneMatch(view::isLeaderKnown);
        });
    SurvivorPromotion.preparePromotion(cluster.fetchView(2), List.of(), newAddresses)
        .promoteSurvivors(InProcessCluster.TIMEOUT);
    cluster.awaitHealth();
  }

  /** The client has the addresses from before the promotion. */
  private void sendMessageThroughLostNodes() {
    String[] addresses =
        Stream.concat(lostNodes.stream(), Stream.of(cluster.getNode(2)))
            .map(node -> node.client.address().toString())
            .toArray(String[]::new);
    try (PomeloClient client = PomeloClient.builder().servers(addresses).build()) {
      client
          .newProducer(ProducerOptions.DEFAULT.withSendTimeout(InProcessCluster.TIMEOUT))
          .send(Message.builder("orders").build());
    }
  }
}
