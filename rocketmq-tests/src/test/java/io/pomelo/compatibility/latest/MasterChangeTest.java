package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.PomeloClient;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.file.Path;
import java.util.Map;
import org.apache.rocketmq.remoting.protocol.RequestCode;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client repeats a rebalance that its master's death has interrupted only after 20 s. */
class MasterChangeTest extends Scenario {
  @Test
  void routeWithAnotherMasterMakesItsConsumerRebalance(@TempDir Path directory) throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "the scenario needs Pomelo");
    LocalCluster cluster =
        addResource(
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(256L << 20)
                .diskBudget(256L << 20)
                .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
                .start());
    PomeloClient client = addResource(PomeloClient.builder().servers(cluster.getServers()).build());
    client.newAdminClient().createTopic(topic, 1);
    int leaderId = cluster.awaitLeader(0);
    // A route names only a master that receives data from the client's host.
    try (RawClient master = new RawClient(cluster.getConfigs().get(leaderId).rocketMqAddress());
        RawClient follower =
            new RawClient(cluster.getConfigs().get((leaderId + 1) % 3).rocketMqAddress())) {
      sendHeartbeat(master);
      sendHeartbeat(follower);
      // The registration and the first route request rebalances too.
      for (int count = 0; count < 15; count++) {
        queryRoute(master);
        queryRoute(follower);
        Thread.sleep(200);
      }
      int earlierCount = follower.getServerRequestCount();

      cluster.killNode(leaderId);

      awaitAssertion(
          () -> {
            queryRoute(follower);
            assertThat(follower.getServerRequestCount())
                .as("requests after the master's death")
                .isGreaterThan(earlierCount);
          });
    }
  }

  private void sendHeartbeat(RawClient client) {
    String body =
        """
        {"clientID":"member","consumerDataSet":[{"groupName":"%s","messageModel":"CLUSTERING",\
        "consumeType":"CONSUME_PASSIVELY","subscriptionDataSet":[{"topic":"%s","subString":"*"}]}]}\
        """
            .formatted(group, topic);
    awaitAssertion(
        () ->
            assertThat(client.invokeRequest(RequestCode.HEART_BEAT, Map.of(), body).getCode())
                .isZero());
  }

  private void queryRoute(RawClient client) throws Exception {
    client.invokeRequest(RequestCode.GET_ROUTEINFO_BY_TOPIC, Map.of("topic", topic), "");
  }
}
