package io.pomelo.grpctests.latest;

import static io.pomelo.grpctests.latest.GrowthConsumers.CONCURRENT;
import static io.pomelo.grpctests.latest.GrowthConsumers.FAILING;
import static io.pomelo.grpctests.latest.GrowthConsumers.GROUPS;
import static io.pomelo.grpctests.latest.GrowthConsumers.GRPC;
import static io.pomelo.grpctests.latest.GrowthConsumers.NATIVE;
import static io.pomelo.grpctests.latest.GrowthConsumers.READER;
import static io.pomelo.grpctests.latest.GrowthConsumers.REMOTING;
import static io.pomelo.grpctests.latest.GrowthConsumers.RESET;
import static io.pomelo.grpctests.latest.GrowthConsumers.UNORDERED;
import static io.pomelo.grpctests.latest.GrowthProducers.TOPICS;

import io.pomelo.client.AdminClient;
import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ResetTarget;
import io.pomelo.grpctests.GrpcTarget;
import io.pomelo.grpctests.latest.GrowthHistory.Anomaly;
import io.pomelo.grpctests.latest.GrowthHistory.Call;
import io.pomelo.grpctests.latest.GrowthHistory.Expectation;
import io.pomelo.grpctests.latest.GrowthHistory.Send;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.growth.MoveProgress;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.server.admin.NodeState;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalRegions;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionTimeoutException;

/** A cluster under the load of all three kinds of client, with growth operations and faults. */
final class GrowthRun implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(Long.getLong("growth.timeoutS", 120));
  private static final String BACKLOG_TOPIC = "backlog";
  private static final String OFFLINE = "offline";
  private static final String REPLAY = "replay";

  /** A fault or a lost lease permits the other anomalies. The run prints them all. */
  static final Set<Anomaly> VIOLATIONS =
      EnumSet.complementOf(
          EnumSet.of(Anomaly.DUPLICATE, Anomaly.FAILED_REQUEST, Anomaly.LATE_TIMER));

  enum Fault {
    NONE,
    KILL_SOURCE_LEADER,
    KILL_TARGET_LEADER,
    KILL_CONTROLLER_LEADER,
    KILL_SOURCE_GROUP,
    KILL_TARGET_GROUP,
    PAUSE_SOURCE_LEADER,
    PAUSE_TARGET_LEADER,
    PAUSE_CONTROLLER_LEADER,
    /** Needs {@link Extension#PARTITION_PROXY}. */
    PARTITION_GROUPS,
    /** Kills it, and waits until {@link Extension#SPARE} has its replica. */
    REPLACE_TARGET_LEADER,
    /** Needs {@link Extension#STANDBY}. */
    SWITCH_OVER
  }

  /** What the cluster has besides its broker groups. */
  enum Extension {
    NONE,
    PARTITION_PROXY,
    SPARE,
    STANDBY
  }

  final GrowthHistory history = new GrowthHistory();
  final LocalCluster cluster;
  final AdminClient admin;

  private final Path directory;
  private final LocalRegions regions;
  private final ClientAddresses addresses;
  private final Random random;
  private final GroupPartitionProxy proxy;
  private final PomeloClient client;
  private final GrowthConsumers consumers;
  private final Thread inspector = Thread.ofPlatform().unstarted(this::inspectMessages);
  private GrowthProducers producers;
  private boolean hasInjectedFault;
  private volatile boolean isInspecting = true;

  GrowthRun(Path directory, int groupCount, long seed, Extension extension) throws Exception {
    boolean hasProxy = extension == Extension.PARTITION_PROXY;
    this.directory = directory;
    random = new Random(seed);
    var builder =
        GrpcTarget.buildCluster(directory)
            .groupCount(groupCount)
            .spareCount(extension == Extension.SPARE ? 1 : 0)
            .basePort(FreePorts.findBasePort(120))
            .diskBudget(512L << 20)
            .threadCount(1)
            .jvmOptions(List.of("-XX:TieredStopAtLevel=1"));
    cluster = (hasProxy ? builder.listenHost(GroupPartitionProxy.LISTEN_HOST) : builder).build();
    proxy = hasProxy ? new GroupPartitionProxy(cluster) : null;
    cluster.startNodes();
    regions = new LocalRegions(directory, /* detached= */ false);
    addresses =
        ClientAddresses.of(
            extension == Extension.STANDBY ? List.of(cluster, startStandby()) : List.of(cluster));
    client = PomeloClient.builder().servers(addresses.servers()).build();
    admin = client.newAdminClient();
    consumers = new GrowthConsumers(addresses, history);
  }

  private LocalCluster startStandby() throws Exception {
    regions.addStandby(
        FreePorts.findBasePort(cluster.getNodeCount() * ClusterLayout.PORTS_PER_NODE)
            - cluster.getConfigs().getFirst().clientAddress().port());
    regions.createAdmin().awaitCopies(TIMEOUT);
    return regions.openSecondRegion();
  }

  /** The backlog and as many distant timers make each move last long enough to be interrupted. */
  void startLoad(int backlogCount) throws Exception {
    admin.createTopic("orders", 4);
    admin.createTopic("payments", 3);
    admin.createTopic("small", 1);
    admin.createTopic(BACKLOG_TOPIC, 4);
    client.newConsumer(OFFLINE).topics(BACKLOG_TOPIC).start(_ -> {}).close();
    consumers.startGroups();
    producers = new GrowthProducers(addresses, history);
    producers.storePendingMessages();
    producers.storeBacklog(BACKLOG_TOPIC, backlogCount, 0);
    producers.storeBacklog(
        BACKLOG_TOPIC,
        backlogCount,
        System.currentTimeMillis() + GrowthProducers.DISTANT_DELAY.toMillis());
    producers.startSending(random.nextLong());
    waitUntil(
        "a delivery to each group",
        () -> GROUPS.stream().noneMatch(group -> history.getCalls(group).isEmpty()));
    inspector.start();
    history.logEvent("the load runs");
  }

  void splitQueues(String topic, int addedCount) {
    int queueCount = retryCall(() -> admin.describeTopic(topic).getQueueCount()) + addedCount;
    history.logEvent("split " + topic + " to " + queueCount);
    retryCall(() -> admin.getGrowth().raiseQueueCount(topic, queueCount));
  }

  void resetGroup(String topic) {
    history.logEvent("reset " + topic);
    var groups = admin.getConsumerGroups();
    retryCall(
        () -> {
          groups.applyReset(groups.planReset(RESET, topic, ResetTarget.toEarliest()));
          return topic;
        });
  }

  void addGroup(Fault fault) throws Exception {
    List<Integer> nodeIds = cluster.configureGroups(1);
    if (proxy != null) {
      proxy.addNodes(nodeIds);
    }
    cluster.createGroups(nodeIds);
    history.logEvent("rebalance with nodes " + nodeIds);
    retryCall(() -> admin.getGrowth().startRebalance());
    finishMoves(fault);
  }

  void removeGroup(int groupId, Fault fault) throws Exception {
    history.logEvent("remove group " + groupId);
    retryCall(() -> admin.getGrowth().setGroupStatus(groupId, GroupStatus.DRAINING_BY_RETENTION));
    finishMoves(fault);
    history.logEvent("group " + groupId + " is removed");
  }

  boolean hasInjectedFault() {
    return hasInjectedFault;
  }

  /** Ends the load, and returns the history once every promise has been checked. */
  GrowthHistory checkPromises() throws Exception {
    isInspecting = false;
    inspector.join();
    producers.stopSending();
    history.logEvent("the load has ended");
    consumers.startNativeMember(
        OFFLINE, member -> member.newConsumer(OFFLINE).topics(BACKLOG_TOPIC), _ -> true);
    consumers.startNativeMember(
        REPLAY, member -> member.newConsumer(REPLAY).topics(TOPICS), _ -> true);
    redeliverDeadLetters();
    List<String> groups = new ArrayList<>(GROUPS);
    groups.add(REPLAY);
    pollUntil(
        () ->
            history.listMissingSends(OFFLINE, List.of(BACKLOG_TOPIC)).isEmpty()
                && groups.stream()
                    .allMatch(group -> history.listMissingSends(group, TOPICS).isEmpty()));
    groups.forEach(group -> history.checkDeliveries(group, TOPICS));
    history.checkDeliveries(OFFLINE, List.of(BACKLOG_TOPIC));
    List.of(NATIVE, READER, FAILING, RESET, REPLAY, OFFLINE, REMOTING)
        .forEach(group -> history.checkOrder(group, false));
    // After its node's failure, a gRPC consumer handles the messages that it has cached.
    history.checkOrder(GRPC, hasInjectedFault);
    List.of(NATIVE, CONCURRENT, GRPC).forEach(history::checkTimerDelays);
    history.checkOffsets(List.of(NATIVE, READER, FAILING, RESET, REPLAY, REMOTING));
    checkDistantTimers();
    history.logEvent(history.describeCounts());
    history.describeAnomalies(_ -> true).forEach(System.out::println);
    return history;
  }

  @Override
  public void close() throws IOException {
    isInspecting = false;
    try (Closeable _ = () -> LocalCluster.stopCluster(directory);
        proxy;
        client;
        consumers) {
      if (producers != null) {
        producers.close();
      }
    }
  }

  private void finishMoves(Fault fault) throws Exception {
    List<MoveProgress> moves = new ArrayList<>();
    waitUntil(
        "a move",
        () -> {
          GrowthStatus status = admin.getGrowth().describeGrowth();
          return moves.addAll(status.moves()) || isFinished(status);
        });
    if (!moves.isEmpty()) {
      GrowthProducers.sleepMs(random.nextInt(1200));
      injectFault(fault, moves.getFirst());
    }
    if (!pollUntil(() -> isFinished(admin.getGrowth().describeGrowth()))) {
      throw new AssertionError("the moves do not finish: " + admin.getGrowth().describeGrowth());
    }
    history.logEvent("the moves have finished");
  }

  private static boolean isFinished(GrowthStatus status) {
    return status.movingGroupIds().isEmpty() && status.drainingGroupIds().isEmpty();
  }

  private void injectFault(Fault fault, MoveProgress move) throws Exception {
    List<Integer> nodeIds =
        switch (fault) {
          case NONE, PARTITION_GROUPS, SWITCH_OVER -> List.of();
          case KILL_SOURCE_LEADER, PAUSE_SOURCE_LEADER ->
              List.of(cluster.awaitLeader(move.sourceGroupId()));
          case KILL_TARGET_LEADER, PAUSE_TARGET_LEADER, REPLACE_TARGET_LEADER ->
              List.of(cluster.awaitLeader(move.targetGroupId()));
          case KILL_SOURCE_GROUP -> listNodeIds(move.sourceGroupId());
          case KILL_TARGET_GROUP -> listNodeIds(move.targetGroupId());
          case KILL_CONTROLLER_LEADER, PAUSE_CONTROLLER_LEADER ->
              cluster.getNodeStates().stream()
                  .filter(state -> state.controllerRole() == NodeRole.LEADER)
                  .map(NodeState::nodeId)
                  .toList();
        };
    hasInjectedFault |= fault != Fault.NONE;
    long durationMs = 1000L + random.nextInt(5000);
    history.logEvent("%s of %s for %d ms during %s".formatted(fault, nodeIds, durationMs, move));
    switch (fault) {
      case NONE -> {}
      case SWITCH_OVER ->
          Awaitility.await()
              .atMost(TIMEOUT)
              .pollInSameThread()
              .dontCatchUncaughtExceptions()
              // It is refused while the standby lags.
              .ignoreException(PomeloException.class)
              .untilAsserted(() -> regions.createAdmin().switchOver(TIMEOUT));
      case REPLACE_TARGET_LEADER -> replaceNode(nodeIds.getFirst(), move.targetGroupId());
      case PARTITION_GROUPS -> {
        proxy.startPartition();
        GrowthProducers.sleepMs(durationMs);
        proxy.endPartition();
      }
      case PAUSE_SOURCE_LEADER, PAUSE_TARGET_LEADER, PAUSE_CONTROLLER_LEADER -> {
        sendSignal("-STOP", nodeIds);
        GrowthProducers.sleepMs(durationMs);
        sendSignal("-CONT", nodeIds);
      }
      default -> {
        cluster.killNodes(nodeIds);
        GrowthProducers.sleepMs(durationMs / 3);
        cluster.restartNodes(nodeIds);
      }
    }
  }

  private void replaceNode(int nodeId, int groupId) throws IOException {
    retryCall(() -> admin.getCluster().changeSettings(Map.of("replacement-delay", "2s")));
    cluster.killNode(nodeId);
    waitUntil(
        "the spare's vote in group " + groupId,
        () -> {
          NodeState spare = cluster.getNodeStates().getLast();
          return Objects.equals(spare.groupId(), groupId) && spare.role() != NodeRole.LEARNER;
        });
  }

  private List<Integer> listNodeIds(int groupId) {
    return List.of(3 * groupId, 3 * groupId + 1, 3 * groupId + 2);
  }

  private void sendSignal(String signal, List<Integer> nodeIds) throws Exception {
    for (int nodeId : nodeIds) {
      String pid = cluster.findPid(nodeId).orElseThrow().toString();
      if (new ProcessBuilder("kill", signal, pid).start().waitFor() != 0) {
        throw new IllegalStateException("kill " + signal + " " + pid + " failed");
      }
    }
  }

  /** Looks up delivered messages by id and by key, as an operator would. */
  private void inspectMessages() {
    Random selector = new Random(0);
    while (isInspecting) {
      List<Send> delivered =
          history.getCalls(NATIVE).stream().map(Call::send).filter(Send::isOrdered).toList();
      Send send = delivered.get(selector.nextInt(delivered.size()));
      String time = history.formatTime(System.currentTimeMillis());
      try {
        if (send.nativeId != null
            && !getBody(admin.getMessages().getMessage(send.nativeId)).equals(send.getBody())) {
          history.addAnomaly(Anomaly.WRONG_LOOKUP, "get", send.getBody() + " at " + time);
        }
        MessageQuery query = MessageQuery.ALL.withTopic(send.topic).withKey(send.key);
        Set<String> found = new HashSet<>();
        for (MessageDetails message : admin.getMessages().findMessages(query).readPage(100_000)) {
          found.add(getBody(message));
        }
        List<String> omitted =
            delivered.stream()
                .filter(other -> other.topic.equals(send.topic) && other.key.equals(send.key))
                .map(Send::getBody)
                .filter(body -> !found.contains(body))
                .toList();
        if (!omitted.isEmpty()) {
          history.addAnomaly(
              Anomaly.WRONG_LOOKUP,
              "find",
              "at %s finds %d and omits %d, first %s"
                  .formatted(time, found.size(), omitted.size(), omitted.getFirst()));
        }
      } catch (PomeloException e) {
        history.addAnomaly(
            e.getErrorCode() == ErrorCode.MESSAGE_NOT_FOUND
                ? Anomaly.WRONG_LOOKUP
                : Anomaly.FAILED_REQUEST,
            "inspection " + e.getErrorCode(),
            send.getBody() + " at " + time + ": " + e.getMessage());
      }
      GrowthProducers.sleepMs(100);
    }
  }

  private void redeliverDeadLetters() {
    List<DeadLetter> letters = new ArrayList<>();
    pollUntil(
        () -> {
          letters.clear();
          letters.addAll(
              admin.getDeadLetters().listDeadLetters(UNORDERED, MessageQuery.ALL, 10_000));
          Set<String> bodies =
              letters.stream().map(letter -> getBody(letter.copy())).collect(Collectors.toSet());
          return history.listMissingSends(UNORDERED, TOPICS).stream()
              .allMatch(send -> bodies.contains(send.getBody()));
        });
    consumers.acceptDeadLetters();
    history.logEvent("redeliver " + letters.size() + " dead letters");
    admin
        .getDeadLetters()
        .resolveDeadLetters(
            UNORDERED,
            letters.stream().map(letter -> letter.copy().messageId()).toList(),
            Resolution.REDELIVER);
    int unresolvedCount =
        admin.getDeadLetters().listDeadLetters(UNORDERED, MessageQuery.ALL, 10_000).stream()
            .filter(letter -> letters.stream().anyMatch(old -> hasSameId(old, letter)))
            .toList()
            .size();
    if (unresolvedCount > 0) {
      history.addAnomaly(Anomaly.WRONG_ANSWER, "dead letters", unresolvedCount + " stay listed");
    }
  }

  private static boolean hasSameId(DeadLetter first, DeadLetter second) {
    return first.copy().messageId().equals(second.copy().messageId());
  }

  /** The timers of the backlog topic are pending exactly once, and all others are cancelled. */
  private void checkDistantTimers() {
    long fromMs = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
    int expectedCount =
        history
            .listSends(send -> send.dueAtMs > fromMs && send.expectation != Expectation.FORBIDDEN)
            .size();
    // For some seconds after a move, both groups count its timers.
    pollUntil(() -> countTimers(fromMs) == expectedCount);
    long count = countTimers(fromMs);
    int listedCount =
        admin
            .getMessages()
            .findScheduledTimers(
                MessageQuery.ALL.withTimeRange(fromMs, Long.MAX_VALUE).withMaxBodyBytes(0))
            .readPage(100_000)
            .size();
    if (count != expectedCount || listedCount != expectedCount) {
      history.addAnomaly(
          Anomaly.WRONG_ANSWER,
          "distant timers",
          "expected %d, counted %d, listed %d".formatted(expectedCount, count, listedCount));
    }
  }

  private long countTimers(long fromMs) {
    return admin.getMessages().countTimers(fromMs, Long.MAX_VALUE, Duration.ofDays(1)).stream()
        .mapToLong(interval -> interval.count())
        .sum();
  }

  private static String getBody(MessageDetails message) {
    return new String(message.body(), StandardCharsets.UTF_8);
  }

  private <T> T retryCall(Callable<T> call) {
    return Awaitility.await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreException(PomeloException.class)
        .until(call, _ -> true);
  }

  private static void waitUntil(String description, Callable<Boolean> condition) {
    if (!pollUntil(condition)) {
      throw new AssertionError("timed out after " + TIMEOUT + " waiting for " + description);
    }
  }

  private static boolean pollUntil(Callable<Boolean> condition) {
    try {
      Awaitility.await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .dontCatchUncaughtExceptions()
          .ignoreException(PomeloException.class)
          .until(condition);
      return true;
    } catch (ConditionTimeoutException e) {
      return false;
    }
  }
}
