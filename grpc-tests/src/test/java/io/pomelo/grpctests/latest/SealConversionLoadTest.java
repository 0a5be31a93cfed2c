package io.pomelo.grpctests.latest;

import static io.pomelo.grpctests.StockClients.awaitAssertion;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.PomeloClient;
import io.pomelo.connector.settings.GroupSettings;
import io.pomelo.grpctests.GrpcTarget;
import io.pomelo.grpctests.StockClients;
import io.pomelo.protocol.TopicNames;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.admin.UpgradeFinalization;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.rocketmq.client.apis.consumer.ConsumeResult;
import org.apache.rocketmq.client.apis.message.MessageView;
import org.apache.rocketmq.client.apis.producer.Producer;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Stock clients keep running while the sealed queues of release 0.3.0 are converted. */
@Isolated
@Timeout(300)
class SealConversionLoadTest {
  private static final Path MODULE = Path.of("../integration-tests");
  private static final String ARCHIVE = "src/test/resources/releases/0.3.0-sealed-queues.tar.gz";

  /** The stored topology has these addresses. The tests of {@link #MODULE} use the same lock. */
  private static final int BASE_PORT = 7480;

  private static final String TOPIC = "orders";
  private static final String KEY_PREFIX = "stock-";
  private static final int KEY_COUNT = 16;

  /** In the order of their first delivery. */
  private final Map<String, Set<Integer>> numbersByKey = new ConcurrentHashMap<>();

  private volatile boolean hasReceivedMessage;
  private int roundCount;

  @Test
  void noSendFailsAndNoMessageIsSkippedOrReordered(@TempDir Path directory) throws Exception {
    Path lockFile = Files.createDirectories(MODULE.resolve("target")).resolve("release-ports.lock");
    try (var lock =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = lock.lock();
        LocalCluster cluster = GrpcTarget.buildCluster(directory).basePort(BASE_PORT).build()) {
      String archive = MODULE.resolve(ARCHIVE).toString();
      Process tar =
          new ProcessBuilder("tar", "--no-same-owner", "-xzf", archive, "-C", directory.toString())
              .start();
      assertThat(tar.waitFor()).isZero();
      cluster.startNodes();
      runClients(cluster);
    }
  }

  private void runClients(LocalCluster cluster) throws Exception {
    DefaultMQProducer remoting = new DefaultMQProducer("remoting");
    GrowthProducers.configureRemotingClient(remoting, ClientAddresses.of(List.of(cluster)));
    remoting.setSendMsgTimeout(20_000);
    remoting.start();
    try (AutoCloseable _ = remoting::shutdown;
        StockClients clients = new StockClients(GrpcTarget.listAddresses(cluster));
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      AdminClient admin = client.newAdminClient();
      admin.createTopic(clients.topic, 2);
      // Only a FIFO group handles a key's messages in order.
      String retryTopic = TopicNames.getRetryTopic(clients.group);
      admin.createTopic(retryTopic, 2);
      admin.changeTopicAttributes(
          retryTopic, GroupSettings.getDefault(/* isFifo= */ true).toAttributes());
      Producer grpc = clients.startProducer();
      clients.startPushConsumer(List.of(TOPIC), this::recordMessage);
      sendRound(clients, grpc, remoting);
      // A sealed queue's open transaction withholds the new messages until the conversion.
      awaitAssertion(() -> assertThat(hasReceivedMessage).isTrue());
      assertThat(admin.describeTopic(TOPIC).sealedRanges()).isNotEmpty();

      UpgradeFinalization.prepareFinalization(
              ClusterView.fetchView(
                  NodeConnector.UNSECURED,
                  List.of(cluster.getConfigs().getFirst().clientAddress())))
          .raiseControllerVersion(StockClients.TIMEOUT);
      while (!admin.describeTopic(TOPIC).sealedRanges().isEmpty()) {
        sendRound(clients, grpc, remoting);
      }
      assertThat(roundCount).as("rounds before the conversion's end").isGreaterThan(1);
      sendRound(clients, grpc, remoting);

      awaitAssertion(
          () ->
              assertThat(numbersByKey)
                  .hasSize(KEY_COUNT)
                  .allSatisfy((_, numbers) -> assertThat(numbers).hasSize(roundCount)));
      List<Integer> expected = IntStream.range(0, roundCount).boxed().toList();
      numbersByKey.forEach(
          (key, numbers) -> assertThat(numbers).as(key).containsExactlyElementsOf(expected));
    }
  }

  private void sendRound(StockClients clients, Producer grpc, DefaultMQProducer remoting)
      throws Exception {
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = KEY_PREFIX + index;
      String body = key + " " + roundCount;
      if ((index + roundCount) % 2 == 0) {
        grpc.send(clients.buildMessage(body).setTopic(TOPIC).setMessageGroup(key).build());
      } else {
        Message message = new Message(TOPIC, body.getBytes(UTF_8));
        message.putUserProperty("__SHARDINGKEY", key);
        remoting.send(message);
      }
    }
    roundCount++;
  }

  private ConsumeResult recordMessage(MessageView message) {
    hasReceivedMessage = true;
    String[] fields = StockClients.getBody(message).split(" ", -1);
    if (fields[0].startsWith(KEY_PREFIX)) {
      numbersByKey
          .computeIfAbsent(fields[0], _ -> Collections.synchronizedSet(new LinkedHashSet<>()))
          .add(Integer.parseInt(fields[1]));
    }
    return ConsumeResult.SUCCESS;
  }
}
