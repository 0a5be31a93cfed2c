package io.pomelo.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.broker.core.BrokerEnvironment;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.ManualClock;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.memory.ReportBudgetRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.raft.machine.LocalReplicatedLog;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.MemoryCheckpointBuilder;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.IndexReads;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.StoreConnection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A whole broker that leads a log without peers, with a manual clock, executors and file system.
 */
public final class BrokerFixture implements BrokerEndpoint, AutoCloseable {
  public static final int GROUP_ID = 0;
  public static final BrokerOptions DEFAULT_OPTIONS = new BrokerOptions(256L << 20, 1L << 40);

  private static final int POLL_INTERVAL_MS = 10;

  public final ManualClock clock = new ManualClock();
  public final ManualExecutors executors = new ManualExecutors();
  public final MemoryFileSystem fileSystem = new MemoryFileSystem();
  public final LocalReplicatedLog log = new LocalReplicatedLog(clock);
  public final LocalLogStorage storage = new LocalLogStorage(log, executors);

  private final BrokerEnvironment environment;
  private Broker broker;
  private Checkpoint checkpoint = Checkpoint.EMPTY;
  private long checkpointPosition = log.getAppliedPosition();
  private NodeRequestSender sender = (_, _, _, _) -> {};
  private int nextTopicId;
  private int nextQueueId;

  public BrokerFixture() {
    this(DEFAULT_OPTIONS);
  }

  public BrokerFixture(BrokerOptions options) {
    this(options, GROUP_ID);
  }

  /** With another {@code bootstrapGroupId}, the broker belongs to a group that was added later. */
  public BrokerFixture(BrokerOptions options, int bootstrapGroupId) {
    this(options, bootstrapGroupId, FormatVersion.CURRENT);
  }

  public BrokerFixture(BrokerOptions options, int bootstrapGroupId, int formatVersion) {
    this(
        options,
        GROUP_ID,
        ClusterMetadata.createInitial(
            new UUID(1, 1),
            List.of(new NodeMetadata(0, bootstrapGroupId, "127.0.0.1:7400", "127.0.0.1:7401")),
            List.of(0)),
        formatVersion,
        null);
  }

  /** Creates one group of a larger cluster. */
  public BrokerFixture(BrokerOptions options, int groupId, ClusterMetadata metadata) {
    this(options, groupId, metadata, FormatVersion.CURRENT, null);
  }

  public BrokerFixture(
      BrokerOptions options,
      int groupId,
      ClusterMetadata metadata,
      int formatVersion,
      @Nullable ObjectStore objectStore) {
    log.setFormatVersion(formatVersion);
    environment =
        new BrokerEnvironment(
            groupId,
            metadata,
            options,
            clock,
            new SplittableRandom(1),
            new UnpooledByteBufAllocator(false),
            fileSystem,
            executors.getExecutors(),
            objectStore == null
                ? null
                : new StoreConnection(objectStore, executors.objectStore, executors.objectStore));
    broker = openBroker();
    setLeader(true);
  }

  public Broker getBroker() {
    return broker;
  }

  @Override
  public long getWallTimeMs() {
    return clock.getWallTimeMs();
  }

  /** Returns the log position of a record id, such as a send returns. */
  public long toPosition(long recordId) {
    return broker.getRecordIds().toPosition(recordId);
  }

  void setSender(NodeRequestSender sender) {
    this.sender = sender;
    broker.getPeers().setSender(sender);
  }

  public void setLeader(boolean leader) {
    log.setLeader(broker, leader);
  }

  public TopicMetadata createTopic(String name, int queueCount) {
    return createTopic(name, queueCount, TopicConfig.DEFAULT);
  }

  public TopicMetadata createTopic(String name, int queueCount, TopicConfig config) {
    QueueRange range = new QueueRange(GROUP_ID, nextQueueId, queueCount, HashRange.ALL);
    nextQueueId += queueCount;
    updateMetadata(broker.getMetadata().createTopic(nextTopicId++, name, config, List.of(range)));
    return broker.getMetadata().getTopic(name);
  }

  /** Makes the next topic's queues start at {@code queueId}. */
  public void setNextQueueId(int queueId) {
    nextQueueId = queueId;
  }

  /** Replicates {@code budgetBytes} as the memory budget of a follower. */
  public void reportBudget(long budgetBytes) {
    executeRequest(
            new RecordingConnection(),
            FrameType.REPORT_BUDGET,
            new ReportBudgetRequest(2, budgetBytes))
        .decodeBody(body -> body);
  }

  public void deleteTopic(String name) {
    updateMetadata(broker.getMetadata().deleteTopic(name));
  }

  public void updateMetadata(ClusterMetadata next) {
    broker.proposeMetadataUpdate(next.getUpdateSince(broker.getMetadata().getVersion()));
    runUntilIdle();
  }

  /** Opens a session; an empty {@code producerGroup} makes it non-transactional. */
  public TestProducer newProducer(String producerGroup) {
    return new TestProducer(this, producerGroup);
  }

  /** Passes a request to the broker, and applies nothing. */
  public Request sendRequest(RecordingConnection connection, FrameType type, Encodable body) {
    Request request = connection.newRequest(type);
    ByteBuf buffer = Unpooled.buffer();
    body.encode(buffer);
    broker.dispatchRequest(request, buffer);
    return request;
  }

  /** Sends a request, runs until idle and returns the response. */
  @Override
  public RecordingConnection.Frame executeRequest(
      RecordingConnection connection, FrameType type, Encodable body) {
    Request request = sendRequest(connection, type, body);
    runUntilIdle();
    return connection
        .takeResponse(request)
        .orElseThrow(() -> new AssertionError(type + " got no response"));
  }

  public void closeConnection(RecordingConnection connection) {
    connection.close();
    broker.onConnectionClosed(connection);
    runUntilIdle();
  }

  /** Applies commands, polls and runs I/O until nothing is left to do at the current time. */
  public void runUntilIdle() {
    boolean progressed;
    do {
      long endPosition = log.getEndPosition();
      broker.poll();
      progressed = log.applyCommands(broker);
      progressed |= executors.runAll();
      progressed |= log.getEndPosition() != endPosition;
    } while (progressed);
  }

  /** Advances time, polling as often as a node does. */
  public void advanceMs(long durationMs) {
    for (long remainingMs = durationMs; remainingMs > 0; remainingMs -= POLL_INTERVAL_MS) {
      clock.advanceMs(Math.min(remainingMs, POLL_INTERVAL_MS));
      runUntilIdle();
    }
  }

  /** Publishes a checkpoint, and deletes the log that neither it nor the broker needs. */
  public Checkpoint publishCheckpoint() {
    MemoryCheckpointBuilder builder = new MemoryCheckpointBuilder();
    checkpointPosition = log.getAppliedPosition();
    broker.captureCheckpoint(builder);
    runUntilIdle();
    checkpoint = builder.publish();
    storage.deletePrefix(Math.min(checkpointPosition, broker.getRetainedPosition()));
    return checkpoint;
  }

  /**
   * Kills the broker, restores the last checkpoint, replays the log and makes the broker leader.
   */
  public void restart() {
    restartAsFollower();
    setLeader(true);
    runUntilIdle();
  }

  /** Like {@link #restart}, without the new leadership. */
  public void restartAsFollower() {
    setLeader(false);
    broker.close();
    executors.discardAll();
    log.rewindTo(checkpointPosition);
    broker = openBroker();
    broker.getPeers().setSender(sender);
    runUntilIdle();
  }

  /** Returns the bodies of a topic's visible, unexpired messages, by queue and then offset. */
  public List<String> readBodies(String topic) {
    List<String> bodies = new ArrayList<>();
    QueueTable queues = broker.getQueues();
    for (QueueMetadata queue : broker.getMetadata().getTopic(topic).listQueues()) {
      long offset = queues.getIndexStore().getStartOffset(queue.queueId());
      while (offset < queues.getIndexStore().getEndOffset(queue.queueId())) {
        IndexEntries entries = readEntries(queue.queueId(), offset);
        for (int i = 0; i < entries.getCount(); i++) {
          if (entries.isPresent(i)
              && entries.getVisiblePosition(i) >= queues.getExpiredPosition(queue.queueId())) {
            assertThat(entries.getPosition(i))
                .as("position of an unexpired record")
                .isGreaterThanOrEqualTo(storage.getStartPosition());
            bodies.add(
                new String(
                    MessageRecord.getBody(
                        log.readBytes(entries.getPosition(i), entries.getSize(i)), 0),
                    UTF_8));
          }
        }
        offset = entries.getFirstOffset() + entries.getCount();
      }
    }
    return bodies;
  }

  @Override
  public void close() {
    assertThat(broker.getMemory().listDiscrepancies()).isEmpty();
    broker.close();
    executors.runAll();
  }

  private IndexEntries readEntries(int queueId, long offset) {
    CompletableFuture<IndexEntries> result =
        IndexReads.startRead(broker.getQueues().getIndexStore(), queueId, offset, 1024);
    runUntilIdle();
    return result.resultNow();
  }

  private Broker openBroker() {
    try {
      Path directory = Path.of("/state");
      fileSystem.createDirectories(directory);
      return new Broker(environment, directory, log, checkpoint, storage, storage);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
