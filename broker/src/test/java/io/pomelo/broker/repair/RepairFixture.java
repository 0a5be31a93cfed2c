package io.pomelo.broker.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.pomelo.broker.Broker;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.retention.BrokerGroup;
import io.pomelo.broker.retention.TestSubscription;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.OfflineReplica;
import io.pomelo.raft.config.ReplicaEnvironment;
import io.pomelo.raft.config.ScrubOptions;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.CallerExecutors;
import io.pomelo.storage.file.ReadOnlyFileSystem;
import io.pomelo.storage.repair.Findings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three brokers that hold every kind of {@link StoredFile}, and the messages that they owe. */
final class RepairFixture {
  static final ScrubOptions FAST_SCRUB = new ScrubOptions(32 << 20, 2000);

  /** Within the header of an entry, block or envelope. */
  static final int DAMAGED_OFFSET = 12;

  static final long SEGMENT_BYTES = BrokerGroup.DISK_BUDGET_BYTES / 128;
  private static final Duration TIMER_DELAY = Duration.ofDays(30);

  final BrokerGroup brokers;
  final SimulatedGroup<Broker> group;
  final TopicMetadata orders;
  final List<String> sentBodies = new ArrayList<>();

  private final List<String> timerBodies = new ArrayList<>();
  private final long transaction;

  RepairFixture(ScrubOptions scrub) {
    brokers = new BrokerGroup(scrub);
    group = brokers.group;
    orders = brokers.createTopic("orders", TopicConfig.DEFAULT);
    new TestSubscription(brokers, orders, "stock").acknowledgeUpTo(0);
    transaction = brokers.producer.prepare(TestMessage.of(orders, "open", "half"));
    // This entry stays unwritten, so recovery needs the whole index journal.
    brokers.producer.send(TestMessage.of(brokers.traffic, "a", "first"));
    long deliverAtMs = brokers.getWallTimeMs() + TIMER_DELAY.toMillis();
    // Enough for three blocks of journal, also after the first entries have moved to their file.
    sendBatches(
        4,
        100,
        timerBodies,
        index -> TestMessage.of(orders, "t", "timer " + index).withDeliverAtMs(deliverAtMs));
    // Segments of these are mostly padding, and are copied. Those of the full batches are linked.
    sendBatches(60, 30, sentBodies, this::createMessage);
    sendMessages(80);
    group.getNodes().forEach(node -> node.getMachine().requestRetainedPosition(8 * SEGMENT_BYTES));
    group.runUntil(
        "all have compacted",
        30_000,
        () -> group.getNodes().stream().allMatch(node -> node.getStatus().startPosition() > 0));
    group.runFor(1000);
    sendMessages(12);
    group.runFor(1000);
  }

  void sendMessages(int batchCount) {
    sendBatches(batchCount, 100, sentBodies, this::createMessage);
  }

  private TestMessage createMessage(int index) {
    return TestMessage.of(orders, "k", "message " + index);
  }

  /**
   * Returns the files of {@code kind} that the newest checkpoint or the log needs, oldest first.
   */
  List<Path> listFiles(SimulatedNode<Broker> node, StoredFile kind) throws IOException {
    try (OfflineReplica replica = verifyReplica(node, new Findings())) {
      List<Path> files =
          new ArrayList<>(node.getFileSystem().listFilesRecursively(SimulatedNode.DIRECTORY));
      files.removeIf(file -> file.startsWith(replica.getStateDirectory()));
      files.add(
          replica
              .getStateDirectory()
              .resolve(replica.getCheckpoints().getFirst().files().getLast().relativePath()));
      replica
          .getCheckpoints()
          .getLast()
          .files()
          .forEach(file -> files.add(replica.getStateDirectory().resolve(file.relativePath())));
      return switch (kind) {
        case OLD_SEGMENT ->
            List.of(resolveSegment(replica.getLog().getStartPosition() + 3 * SEGMENT_BYTES));
        case NEW_SEGMENT -> List.of(resolveSegment(replica.getLog().getEndPosition() - 1));
        default ->
            files.stream().filter(file -> file.toString().matches(kind.pathPattern)).toList();
      };
    }
  }

  /** Returns everything that an offline verification reports about the files of {@code node}. */
  static List<String> listProblems(SimulatedNode<Broker> node) {
    Findings findings = new Findings();
    try (OfflineReplica _ = verifyReplica(node, findings)) {
      return Stream.concat(
              findings.listFindings().stream().map(Object::toString),
              findings.listWarnings().stream())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts all nodes, and waits until they serve reads and have no damaged file. */
  void awaitRepair() {
    group.clearFaults();
    for (int second = 0; second < 30 && !listAllProblems().isEmpty(); second++) {
      group.runFor(1000);
    }
    assertThat(listAllProblems()).isEmpty();
    group.getNodes().forEach(brokers::awaitRecovery);
    group.runUntil(
        "no checkpoint is needed",
        10_000,
        () -> group.getNodes().stream().noneMatch(node -> node.getMachine().needsCheckpoint()));
  }

  /** Makes the half message and the timers visible. */
  void releaseHeldMessages() {
    assertThat(brokers.producer.commit(transaction)).isEqualTo(ErrorCode.NONE);
    brokers.advanceWallClocks(TIMER_DELAY);
    sentBodies.add("half");
    sentBodies.addAll(timerBodies);
  }

  /** Checks that the repair is durable, and that every node delivers every message in order. */
  void assertNothingLost() {
    awaitRepair();
    group.getNodes().forEach(SimulatedNode::cutPower);
    awaitRepair();
    releaseHeldMessages();
    brokers.assertBodies(orders, sentBodies);
  }

  /** Returns whether {@code node} has replaced its state with a snapshot. */
  static boolean hasInstalledSnapshot(SimulatedNode<Broker> node) {
    return !node.getFileSystem().exists(SimulatedNode.DIRECTORY.resolve("state-0"));
  }

  void transferLeadership(SimulatedNode<Broker> target) {
    brokers.awaitRecovery(target);
    group.awaitLeader().getReplica().transferLeadership(target.getNodeId(), _ -> {});
    group.runUntil("the target leads", 3000, () -> target.getReplica().isLeader());
  }

  private List<String> listAllProblems() {
    return group.getNodes().stream().flatMap(node -> listProblems(node).stream()).toList();
  }

  private void sendBatches(
      int batchCount, int batchSize, List<String> bodies, IntFunction<TestMessage> factory) {
    for (int batch = 0; batch < batchCount; batch++) {
      List<TestMessage> messages =
          IntStream.range(bodies.size(), bodies.size() + batchSize).mapToObj(factory).toList();
      brokers.producer.send(messages.toArray(TestMessage[]::new));
      messages.forEach(message -> bodies.add(message.body()));
      group.runFor(10);
    }
  }

  static Path resolveSegment(long position) {
    return SimulatedNode.DIRECTORY.resolve(
        "log/%020d.log".formatted(position - position % SEGMENT_BYTES));
  }

  /** The files of a running node are, between two steps, those of a killed one. */
  private static OfflineReplica verifyReplica(SimulatedNode<Broker> node, Findings findings)
      throws IOException {
    ReadOnlyFileSystem fileSystem = new ReadOnlyFileSystem(node.getFileSystem());
    CallerExecutors executors = new CallerExecutors();
    OfflineReplica replica =
        OfflineReplica.open(SimulatedNode.DIRECTORY, fileSystem, executors, node, findings);
    if (replica != null) {
      replica.verifyFiles(
          fileSystem,
          BrokerGroup.createFactory(
              new ReplicaEnvironment(
                  node,
                  new SplittableRandom(1),
                  fileSystem,
                  ByteBufAllocator.DEFAULT,
                  executors.getExecutors(),
                  (_, _) -> {})));
    }
    return replica;
  }
}
