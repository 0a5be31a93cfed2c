package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.remoting.protocol.RequestCode;
import org.apache.rocketmq.remoting.protocol.route.TopicRouteData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** How a stock consumer leaves a master that has stopped. */
@Isolated
@Timeout(300)
@SuppressWarnings("deprecation")
@Tag("latency")
class LeaderOutageTest extends Scenario {
  private static final Duration MAX_TIMER_DELAY = Duration.ofSeconds(5);

  private LocalCluster cluster;
  private PomeloClient client;
  private List<String> addresses;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    var _ = TestCluster.getCluster();
    cluster =
        addResource(
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(256L << 20)
                .diskBudget(256L << 20)
                .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
                .start());
    client = addResource(PomeloClient.builder().servers(cluster.getServers()).build());
    client.newAdminClient().createTopic(topic, 1, TopicSettings.NONE);
    addresses =
        cluster.getConfigs().stream().map(config -> config.rocketMqAddress().toString()).toList();
  }

  /** Only the timeout of a heartbeat ends the pulls that wait on a paused node. */
  @Test
  void routeKeepsAPausedNodeAtAnIdThatNoPullUses() throws Exception {
    int pausedId = cluster.awaitLeader(0);
    RawClient follower =
        addResource(new RawClient(cluster.getConfigs().get((pausedId + 1) % 3).rocketMqAddress()));
    awaitAssertion(() -> assertThat(queryAddresses(follower).values()).containsAll(addresses));
    List<Long> pids = List.of(cluster.findPid(pausedId).orElseThrow());

    sendSignal("-STOP", pids);
    addResource(() -> sendSignal("-CONT", pids));

    awaitAssertion(
        () -> {
          Map<Long, String> route = queryAddresses(follower);
          assertThat(route).containsValue(addresses.get(pausedId));
          assertThat(List.of(route.get(0L), route.get(1L), route.get(2L)))
              .doesNotContain(addresses.get(pausedId));
        });
  }

  @Test
  @ExpectedFailure(
      bug = "remoting-timers-wait-for-route-query",
      message = "timer after the master's death")
  void consumerGetsATimerInTimeBeforeItsNextRouteQuery() throws Exception {
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.setNamesrvAddr(String.join(";", addresses));
    // Stands for the remainder of the default interval, however long the start has taken.
    consumer.setPollNameServerInterval(600_000);
    List<MessageExt> received = consumeConcurrently(consumer);
    Producer producer = addResource(client.newProducer());
    producer.send(Message.builder(topic).body("before").build());
    awaitBodies(received, List.of("before"));

    cluster.killNode(
        addresses.indexOf(
            consumer
                .getDefaultMQPushConsumerImpl()
                .getmQClientFactory()
                .findBrokerAddressInPublish("group-0")));
    producer.send(Message.builder(topic).body("timer").deliverAt(Instant.now()).build());

    Thread.sleep(MAX_TIMER_DELAY);
    assertThat(getBodies(received)).as("timer after the master's death").contains("timer");
  }

  private Map<Long, String> queryAddresses(RawClient nameServer) throws Exception {
    byte[] body =
        nameServer
            .invokeRequest(RequestCode.GET_ROUTEINFO_BY_TOPIC, Map.of("topic", topic), "")
            .getBody();
    return TopicRouteData.decode(body, TopicRouteData.class)
        .getBrokerDatas()
        .getFirst()
        .getBrokerAddrs();
  }
}
