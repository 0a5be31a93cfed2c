package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.PomeloClient;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.rocketmq.common.message.MessageDecoder;
import org.apache.rocketmq.remoting.protocol.RemotingCommand;
import org.apache.rocketmq.remoting.protocol.RequestCode;
import org.apache.rocketmq.remoting.protocol.ResponseCode;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * One client pipelines the same keys on two connections, whose sends keep overtaking each other,
 * while the keys' queues are split, lose their leader and move.
 */
@Isolated
@Timeout(300)
class PipelinedSendTest extends Scenario {
  private static final int KEY_COUNT = 8;
  private static final int MAX_PENDING_SENDS = 64;
  private static final int SENDS_PER_PHASE = 3000;

  /** {@code requestId} ascends on each connection. */
  private record Send(int nodeId, String key, int requestId) {}

  private final Map<Integer, Send> sendsByNumber = new ConcurrentHashMap<>();
  private final Set<Send> acknowledgedSends = ConcurrentHashMap.newKeySet();
  private final AtomicInteger sendCount = new AtomicInteger();
  private final AtomicInteger probeCount = new AtomicInteger();
  private final Map<String, Integer> refusalCounts = new ConcurrentHashMap<>();
  private final List<FutureTask<?>> senders = new ArrayList<>();
  private volatile boolean isStopped;

  @Test
  void sendsOfOneConnectionAndKeyKeepTheirOrder(@TempDir Path directory) throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "the scenario needs Pomelo");
    LocalCluster cluster =
        addResource(
            LocalCluster.builder(directory.resolve("cluster"))
                .groupCount(2)
                .memoryBudget(256L << 20)
                .diskBudget(512L << 20)
                .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
                .start());
    PomeloClient client = addResource(PomeloClient.builder().servers(cluster.getServers()).build());
    AdminClient admin = client.newAdminClient();
    admin.createTopic(topic, 2);
    addResource(() -> isStopped = true);
    senders.add(startSender(cluster, 0));
    senders.add(startSender(cluster, 1));

    awaitAcknowledgements();
    admin.getGrowth().raiseQueueCount(topic, 7);
    awaitAcknowledgements();
    cluster.killNode(cluster.awaitLeader(1));
    awaitAcknowledgements();
    cluster.startNodes();
    admin.getGrowth().setGroupStatus(1, GroupStatus.DRAINING_BY_RETENTION);
    awaitAssertion(() -> assertThat(admin.describeTopic(topic).listGroupIds()).containsExactly(0));
    awaitAcknowledgements();
    isStopped = true;
    for (FutureTask<?> sender : senders) {
      sender.get();
    }

    assertThat(probeCount).as("probes of overtaken sends").hasPositiveValue();
    List<Send> stored = readSends(client);
    assertThat(Set.copyOf(stored).size()).as("distinct stored sends").isEqualTo(stored.size());
    stored.stream()
        .filter(acknowledgedSends::contains)
        .collect(
            Collectors.groupingBy(
                send -> send.key() + " on node " + send.nodeId(),
                Collectors.mapping(Send::requestId, Collectors.toList())))
        .forEach((pipeline, requestIds) -> assertThat(requestIds).as(pipeline).isSorted());
  }

  private void awaitAcknowledgements() throws Exception {
    int expectedCount = acknowledgedSends.size() + SENDS_PER_PHASE;
    Awaitility.await()
        .atMost(TIMEOUT)
        .dontCatchUncaughtExceptions()
        .untilAsserted(
            () -> {
              for (FutureTask<?> sender : senders) {
                if (sender.isDone()) {
                  sender.get();
                }
              }
              assertThat(acknowledgedSends.size())
                  .as("acknowledged sends, with the refusals %s", refusalCounts)
                  .isGreaterThan(expectedCount);
            });
  }

  private List<Send> readSends(PomeloClient client) {
    Queue<Send> stored = new ConcurrentLinkedQueue<>();
    try (Consumer _ =
        client
            .newReader()
            .topics(topic)
            .ordered()
            .start(
                message ->
                    stored.add(sendsByNumber.get(Integer.valueOf(message.getBodyAsString()))))) {
      awaitAssertion(
          () ->
              assertThat(stored.stream().filter(acknowledgedSends::contains).distinct().count())
                  .isEqualTo(acknowledgedSends.size()));
    }
    return List.copyOf(stored);
  }

  private FutureTask<?> startSender(LocalCluster cluster, int nodeId) throws Exception {
    RawClient connection =
        addResource(new RawClient(cluster.getConfigs().get(nodeId).rocketMqAddress()));
    FutureTask<?> sender =
        new FutureTask<>(
            () -> {
              sendUntilStopped(connection, nodeId);
              return true;
            });
    Thread.startVirtualThread(sender);
    return sender;
  }

  private void sendUntilStopped(RawClient connection, int nodeId) throws Exception {
    Map<Integer, Send> pendingSends = new HashMap<>();
    while (!isStopped || !pendingSends.isEmpty()) {
      while (!isStopped && pendingSends.size() < MAX_PENDING_SENDS) {
        int number = sendCount.incrementAndGet();
        String key = "order-" + number % KEY_COUNT;
        RemotingCommand request = createRequest(key, number);
        Send send = new Send(nodeId, key, request.getOpaque());
        sendsByNumber.put(number, send);
        pendingSends.put(send.requestId(), send);
        connection.writeRequest(request);
      }
      RemotingCommand frame = connection.readFrame();
      if (frame.isResponseType()) {
        Send send = pendingSends.remove(frame.getOpaque());
        if (frame.getCode() == ResponseCode.SUCCESS) {
          acknowledgedSends.add(send);
        } else {
          refusalCounts.merge(frame.getRemark().replaceAll("\\d{3,}", "N"), 1, Integer::sum);
        }
      } else {
        probeCount.incrementAndGet();
        connection.answerRequest(frame);
      }
    }
  }

  /** The first 20 digits of a unique key identify the client. */
  private RemotingCommand createRequest(String key, int number) {
    Map<String, String> properties =
        Map.of(SHARDING_KEY, key, "UNIQ_KEY", "7F0000010001000000AB%012X".formatted(number));
    return RawClient.createRequest(
        RequestCode.SEND_MESSAGE_V2,
        Map.of(
            "a",
            group,
            "b",
            topic,
            "e",
            0,
            "n",
            "group-0",
            "g",
            System.currentTimeMillis(),
            "i",
            MessageDecoder.messageProperties2String(properties)),
        Integer.toString(number));
  }
}
