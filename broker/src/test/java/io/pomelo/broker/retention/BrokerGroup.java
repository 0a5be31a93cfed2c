package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.Broker;
import io.pomelo.broker.BrokerEndpoint;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.broker.core.BrokerEnvironment;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.config.ReplicaEnvironment;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.raft.config.ScrubOptions;
import io.pomelo.raft.machine.StateMachineFactory;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.compaction.CompactedFileReader;
import io.pomelo.storage.log.LogOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Three brokers on production replicas with small disks. Topics have one queue. After every
 * simulation step, it checks that each node's files fit the disk budget.
 */
public final class BrokerGroup implements BrokerEndpoint {
  public static final long DISK_BUDGET_BYTES = 8 << 20;

  /** The proportions that a server derives from its disk budget. */
  private static final ReplicaOptions OPTIONS =
      new ReplicaOptions(
          new LogOptions(DISK_BUDGET_BYTES / 128, 128 << 10, 4, true),
          32 << 10,
          128 << 10,
          DISK_BUDGET_BYTES / 32,
          DISK_BUDGET_BYTES / 10,
          8 << 20,
          DISK_BUDGET_BYTES / 9);

  private static final ClusterMetadata INITIAL_METADATA =
      ClusterMetadata.createInitial(
          SimulatedGroup.CLUSTER_ID,
          List.of(new NodeMetadata(0, 0, "broker-0:7400", "broker-0:7401")),
          List.of(0));
  private static final String TRAFFIC_BODY = "x".repeat(48 << 10);

  public final SimulatedGroup<Broker> group;
  public final TestProducer producer;
  public final TopicMetadata traffic;

  public BrokerGroup() {
    this(ScrubOptions.DEFAULT);
  }

  public BrokerGroup(ScrubOptions scrub) {
    this(OPTIONS.withScrub(scrub), OPTIONS.withScrub(scrub));
  }

  BrokerGroup(int maxFormatVersion) {
    this(OPTIONS, OPTIONS, maxFormatVersion);
  }

  /** Restarts the nodes with the usual options after they have created their logs. */
  BrokerGroup(ReplicaOptions creationOptions) {
    this(creationOptions, OPTIONS);
  }

  private BrokerGroup(ReplicaOptions creationOptions, ReplicaOptions options) {
    this(creationOptions, options, FormatVersion.CURRENT);
  }

  private BrokerGroup(
      ReplicaOptions creationOptions, ReplicaOptions options, int maxFormatVersion) {
    group = new SimulatedGroup<>(1, 3, creationOptions, BrokerGroup::createFactory);
    if (maxFormatVersion < FormatVersion.CURRENT) {
      // One node of an earlier release keeps the group at its version.
      SimulatedNode<Broker> oldNode = group.getNodes().getFirst();
      oldNode.kill();
      oldNode.setMaxFormatVersion(maxFormatVersion);
      oldNode.start();
    }
    if (!options.equals(creationOptions)) {
      group.runFor(3000);
      group.getNodes().forEach(SimulatedNode::kill);
      group.setOptions(options);
      group.getNodes().forEach(SimulatedNode::start);
      group.runFor(3000);
    }
    producer = new TestProducer(this, "checkout");
    traffic = createTopic("traffic", TopicConfig.DEFAULT);
    group.setStepListener(
        () ->
            group
                .getNodes()
                .forEach(
                    node ->
                        assertThat(node.getFileSystem().getUsedBytes())
                            .isLessThanOrEqualTo(DISK_BUDGET_BYTES)));
    // Preallocation, the disk reserve and the first free space query complete.
    group.runFor(1500);
  }

  @Override
  public RecordingConnection.Frame executeRequest(
      RecordingConnection connection, FrameType type, Encodable body) {
    return executeOnNode(group.awaitLeader(), connection, type, body);
  }

  @Override
  public long getWallTimeMs() {
    return group.getNodes().getFirst().getWallTimeMs();
  }

  public Broker getBroker() {
    return group.awaitLeader().getMachine();
  }

  public SimulatedNode<Broker> findFollower() {
    return group.getOtherNodes(group.awaitLeader()).getFirst();
  }

  public TopicMetadata createTopic(String name, TopicConfig config) {
    ClusterMetadata metadata = getBroker().getMetadata();
    int topicId = metadata.listTopics().size();
    getBroker()
        .proposeMetadataUpdate(
            metadata
                .createTopic(
                    topicId, name, config, List.of(new QueueRange(0, topicId, 1, HashRange.ALL)))
                .getUpdateSince(metadata.getVersion()));
    group.runUntil(
        "the topic exists", 1000, () -> getBroker().getMetadata().findTopic(name) != null);
    return getBroker().getMetadata().getTopic(name);
  }

  /**
   * Sends and acknowledges messages at about a twentieth of the budget per second, and fails if one
   * is refused.
   */
  public void sendTraffic(double budgetCount) {
    TestSubscription subscription = new TestSubscription(this, traffic, "analytics");
    for (long sentBytes = 0;
        sentBytes < budgetCount * DISK_BUDGET_BYTES;
        sentBytes += TRAFFIC_BODY.length()) {
      producer.send(TestMessage.of(traffic, "a", TRAFFIC_BODY));
      subscription.acknowledgeUpTo(
          getBroker().getQueues().getIndexStore().getEndOffset(traffic.topicId()));
      group.runFor(100);
    }
  }

  public void advanceWallClocks(Duration duration) {
    long offsetMs = getWallTimeMs() - group.getClock().getWallTimeMs() + duration.toMillis();
    group.getNodes().forEach(node -> node.setClockOffsetMs(offsetMs));
  }

  /** Fetches a topic from every running node, and checks the bodies of its messages. */
  public void assertBodies(TopicMetadata topic, List<String> expected) {
    group.runFor(500);
    group.getNodes().stream()
        .filter(SimulatedNode::isRunning)
        .forEach(
            node ->
                assertThat(fetchBodies(node, topic))
                    .as("%s on node %d", topic.name(), node.getNodeId())
                    .isEqualTo(expected));
  }

  /** Waits until {@code node} votes and serves reads. */
  public void awaitRecovery(SimulatedNode<Broker> node) {
    group.runUntil(
        "node " + node.getNodeId() + " has caught up",
        60_000,
        () ->
            node.getReplica().getLog().hasRecentLeaderContact()
                && node.getReplica().getLog().getApplyLagBytes() == 0
                && node.getStatus().membership().voters().contains(node.getVoter()));
  }

  public static List<Path> listCompactedFiles(SimulatedNode<Broker> node) {
    return node.getFileSystem().listFilesRecursively(SimulatedNode.DIRECTORY).stream()
        .filter(CompactedFileReader::isCompactedFile)
        .toList();
  }

  public RecordingConnection.Frame executeOnNode(
      SimulatedNode<Broker> node, RecordingConnection connection, FrameType type, Encodable body) {
    Request request = connection.newRequest(type);
    ByteBuf content = Unpooled.buffer();
    body.encode(content);
    node.getMachine().dispatchRequest(request, content);
    List<RecordingConnection.Frame> responses = new ArrayList<>();
    group.runUntil(
        type + " is answered",
        5000,
        () -> connection.takeResponse(request).map(responses::add).isPresent());
    return responses.getFirst();
  }

  public List<String> fetchBodies(SimulatedNode<Broker> node, TopicMetadata topic) {
    List<String> bodies = new ArrayList<>();
    long offset = 0;
    while (offset < node.getMachine().getQueues().getIndexStore().getEndOffset(topic.topicId())) {
      List<TestEntry> entries =
          executeOnNode(
                  node,
                  new RecordingConnection(),
                  FrameType.FETCH,
                  FetchRequest.withoutGroup(topic.topicId(), offset, 1 << 20))
              .decodeBody(TestEntry::decodeEntries);
      entries.stream().map(TestEntry::body).filter(Objects::nonNull).forEach(bodies::add);
      offset = entries.getLast().endOffset();
    }
    return bodies;
  }

  public static StateMachineFactory<Broker> createFactory(ReplicaEnvironment replica) {
    BrokerEnvironment environment =
        new BrokerEnvironment(
            0,
            INITIAL_METADATA,
            new BrokerOptions(256L << 20, DISK_BUDGET_BYTES),
            replica.clock(),
            replica.random(),
            replica.allocator(),
            replica.fileSystem(),
            replica.executors(),
            /* objectStore= */ null);
    return (log, checkpoint, reader, retention, directory) ->
        new Broker(environment, directory, log, checkpoint, reader, retention);
  }
}
