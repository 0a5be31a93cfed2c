package io.pomelo.client.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.client.runtime.MemoryNode;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.AssignmentUpdate;
import io.pomelo.protocol.consumer.BeginLeaveRequest;
import io.pomelo.protocol.consumer.CloseStreamRequest;
import io.pomelo.protocol.consumer.CommitProgressRequest;
import io.pomelo.protocol.consumer.CommitProgressResponse;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.DescribeQueuesResponse;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.HeartbeatRequest;
import io.pomelo.protocol.consumer.KeyLeaseStatus;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.OpenStreamRequest;
import io.pomelo.protocol.consumer.QueueAssignment;
import io.pomelo.protocol.consumer.QueueCommit;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.QueueRestriction;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest;
import io.pomelo.protocol.consumer.UpdateStreamRequest;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import io.pomelo.protocol.inspection.BlockingMessage;
import io.pomelo.protocol.inspection.ReportFailuresRequest;
import io.pomelo.protocol.inspection.ReportFailuresResponse;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeVersion;
import io.pomelo.protocol.node.ReplicaSummary;
import io.pomelo.protocol.node.SignedCommit;
import io.pomelo.protocol.record.RecordContent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Three in-memory replicas that serve one member the topic "orders". The test decides on
 * assignments, revocations and expiry. Nothing is filtered, as if all tag hashes and key hashes
 * collided.
 */
final class ScriptedBrokerGroup {
  static final int QUEUE_COUNT = 2;
  static final int LEADER_ID = 0;
  static final int LEASE_MS = 4000;

  private static final int NODE_COUNT = 3;

  private static final class StoredQueue {
    final List<ByteBuf> records = new ArrayList<>();
    QueueProgress progress = new QueueProgress(0, List.of());
    long startOffset;
    int epoch;
    boolean granted;
    boolean revoked;
    LeasedKeys leasedKeys = LeasedKeys.NONE;
    int leaseEpoch;
  }

  private static final class Stream {
    final ClientConnection connection;
    final int streamId;
    final Map<Integer, Long> offsetsByQueueId = new TreeMap<>();
    long creditBytes;

    Stream(ClientConnection connection, int streamId) {
      this.connection = connection;
      this.streamId = streamId;
    }
  }

  private final int groupId;
  private final ClusterMetadata metadata;
  private final List<MemoryNode> nodes = new ArrayList<>();
  private final List<StoredQueue> queues = List.of(new StoredQueue(), new StoredQueue());
  private final Map<Integer, Stream> streamsByNodeId = new TreeMap<>();
  private final Set<Integer> pausedNodeIds = new HashSet<>();
  private final List<Long> skippedPositions = new ArrayList<>();
  private List<BlockingMessage> blockingMessages = List.of();
  private long membershipId;
  private boolean joined;
  private boolean refusesJoins;
  private boolean supportsKeyLeases = true;
  private int version;

  private int fetchIgnoringNodeId = -1;
  private int congestedNodeId = -1;
  private int sentRecordCount;
  private final List<FrameType> requestTypes = new ArrayList<>();
  private final Map<FrameType, BiConsumer<Request, ByteBuf>> scripts =
      new EnumMap<>(FrameType.class);

  ScriptedBrokerGroup(ManualRuntime runtime) {
    this(runtime, 0, 1);
  }

  /** Creates one of {@code groupCount} broker groups, which divide the topic's keys evenly. */
  ScriptedBrokerGroup(ManualRuntime runtime, int groupId, int groupCount) {
    this.groupId = groupId;
    List<NodeMetadata> nodeList =
        IntStream.range(0, NODE_COUNT * groupCount)
            .mapToObj(id -> new NodeMetadata(id, id / NODE_COUNT, "broker-" + id + ":7400", ""))
            .toList();
    metadata =
        ClusterMetadata.createInitial(new UUID(1, 1), nodeList, List.of(LEADER_ID))
            .createTopic(
                0,
                "orders",
                TopicConfig.DEFAULT,
                IntStream.range(0, groupCount)
                    .mapToObj(
                        id ->
                            new QueueRange(
                                id, 0, QUEUE_COUNT, HashRange.ALL.getPart(id, groupCount)))
                    .toList());
    metadata
        .listGroupNodes(groupId)
        .forEach(
            node ->
                nodes.add(runtime.addNode(node.clientAddress(), new NodeHandler(node.nodeId()))));
  }

  void appendMessage(int queueId, String key, String tag, String body) {
    appendRecord(queueId, key, tag, body, 0);
  }

  /** Appends a timer that has fired, whose body is its key. */
  void appendTimer(int queueId, String key) {
    appendRecord(queueId, key, "", key, 1);
  }

  private void appendRecord(int queueId, String key, String tag, String body, long deliverAtMs) {
    ByteBuf record = Unpooled.buffer();
    new RecordContent(key, tag, Map.of(), body.getBytes(UTF_8))
        .writeRecord(record, queueId, 0, deliverAtMs, 0);
    queues.get(queueId).records.add(record);
  }

  /** Makes fetches return a gap for the messages below {@code endOffset}. */
  void expireMessages(int queueId, long endOffset) {
    queues.get(queueId).startOffset = endOffset;
  }

  /** Returns the member's latest report. */
  List<BlockingMessage> listBlockingMessages() {
    return blockingMessages;
  }

  /** Acts as an operator who dead-letters the reported message of {@code key}. */
  void skipBlockingMessage(String key) {
    blockingMessages.stream()
        .filter(message -> message.key().equals(key))
        .forEach(message -> skippedPositions.add(message.position()));
  }

  int getEndOffset(int queueId) {
    return queues.get(queueId).records.size();
  }

  QueueProgress getProgress(int queueId) {
    return queues.get(queueId).progress;
  }

  boolean isGranted(int queueId) {
    return queues.get(queueId).granted;
  }

  LeasedKeys getLeasedKeys(int queueId) {
    return queues.get(queueId).leasedKeys;
  }

  /** Makes the group answer as release 0.3 does. */
  void disableKeyLeases() {
    supportsKeyLeases = false;
  }

  boolean hasMember() {
    return joined;
  }

  void setRefusesJoins(boolean refusesJoins) {
    this.refusesJoins = refusesJoins;
  }

  void assignQueue(int queueId) {
    StoredQueue queue = queues.get(queueId);
    queue.granted = true;
    queue.revoked = false;
    queue.epoch = ++version;
  }

  /** Acts as an operator who resets the subscription in one queue. */
  void resetQueue(int queueId, long offset) {
    queues.get(queueId).progress = new QueueProgress(offset, List.of());
    assignQueue(queueId);
  }

  /** Acts as an operator who dead-letters a message that the member has not reported. */
  void acknowledgeOffset(int queueId, long offset) {
    queues.get(queueId).progress =
        getProgress(queueId)
            .mergeWith(new QueueProgress(0, List.of(new OffsetRange(offset, offset + 1))));
    assignQueue(queueId);
  }

  void revokeQueue(int queueId) {
    queues.get(queueId).revoked = true;
    version++;
  }

  void endMembership() {
    joined = false;
    queues.forEach(queue -> queue.granted = false);
    queues.forEach(queue -> queue.leasedKeys = LeasedKeys.NONE);
  }

  /** Returns the running nodes that have a stream with queues. */
  List<Integer> listStreamingNodes() {
    return streamsByNodeId.keySet().stream()
        .filter(
            id ->
                !pausedNodeIds.contains(id) && !streamsByNodeId.get(id).offsetsByQueueId.isEmpty())
        .toList();
  }

  void killNode(int nodeId) {
    nodes.get(nodeId).kill();
  }

  void pauseNode(int nodeId) {
    pausedNodeIds.add(nodeId);
    nodes.get(nodeId).pause();
  }

  /** Makes the node leave fetches unanswered, while it still answers and pushes everything else. */
  void ignoreFetches(int nodeId) {
    fetchIgnoringNodeId = nodeId;
  }

  /** Makes the node's records arrive as if they were still in transit when its stream is closed. */
  void pushOnlyBeforeClose(int nodeId) {
    congestedNodeId = nodeId;
  }

  /** Replaces the handling of the requests of one type; null restores it. */
  void setScript(FrameType type, BiConsumer<Request, ByteBuf> script) {
    scripts.put(type, script);
  }

  int countRequests(FrameType type) {
    return Collections.frequency(requestTypes, type);
  }

  int getSentRecordCount() {
    return sentRecordCount;
  }

  void resumeNode(int nodeId) {
    pausedNodeIds.remove(nodeId);
    nodes.get(nodeId).resume();
  }

  /** Sends one frame, possibly a keep-alive, on each stream of a running node. */
  void pushMessages() {
    streamsByNodeId.forEach(
        (nodeId, stream) -> {
          if (!pausedNodeIds.contains(nodeId)) {
            sendPush(
                stream,
                nodeId == congestedNodeId
                    ? target -> target.writeInt(stream.streamId)
                    : target -> writePush(target, stream));
          }
        });
  }

  private static void sendPush(Stream stream, Encodable body) {
    stream.connection.send(
        Frames.encodeFrame(
            stream.connection.getAllocator(), FrameType.DELIVER, Frames.NO_REQUEST_ID, body));
  }

  private void writePush(ByteBuf target, Stream stream) {
    target.writeInt(stream.streamId);
    stream.offsetsByQueueId.replaceAll(
        (queueId, startOffset) -> {
          long offset = startOffset;
          while (stream.creditBytes > 0 && offset < getEndOffset(queueId)) {
            stream.creditBytes -= writeEntry(target, queueId, offset++);
          }
          return offset;
        });
  }

  private int writeEntry(ByteBuf target, int queueId, long offset) {
    ByteBuf record = queues.get(queueId).records.get((int) offset);
    DeliveryEntries.writeRecordPrefix(target, offset, offset * QUEUE_COUNT + queueId);
    target.writeBytes(record.duplicate());
    sentRecordCount++;
    return record.readableBytes();
  }

  private AssignmentUpdate joinGroup() {
    if (refusesJoins) {
      throw new PomeloException(ErrorCode.REPLICA_UNAVAILABLE, "the group is recovering");
    }
    if (!joined) {
      joined = true;
      membershipId++;
      version = 0;
      IntStream.range(0, QUEUE_COUNT).forEach(this::assignQueue);
    }
    return describeAssignment(membershipId);
  }

  private AssignmentUpdate describeAssignment(long senderId) {
    checkMembership(senderId);
    List<Integer> ownedIds =
        IntStream.range(0, QUEUE_COUNT).filter(this::isGranted).boxed().toList();
    return new AssignmentUpdate(
        membershipId,
        version,
        LEASE_MS,
        ownedIds.stream()
            .map(id -> new QueueAssignment(0, id, queues.get(id).epoch, getProgress(id), false))
            .toList(),
        ownedIds.stream().filter(id -> queues.get(id).revoked).toList(),
        List.of(),
        /* metadataVersion= */ 0,
        supportsKeyLeases
            ? new KeyLeaseStatus(
                true,
                true,
                ownedIds.stream()
                    .map(
                        id ->
                            new QueueRestriction(
                                id, queues.get(id).epoch, getLeasedKeys(id), getProgress(id)))
                    .toList(),
                List.of(),
                List.of())
            : null);
  }

  private void updateLeases(UpdateKeyLeasesRequest request) {
    checkMembership(request.membershipId());
    for (UpdateKeyLeasesRequest.Report report : request.reports()) {
      StoredQueue queue = queues.get(report.assignment().queueId());
      int epoch = report.assignment().epoch();
      if (queue.granted && queue.revoked && queue.epoch == epoch) {
        queue.granted = false;
        queue.leaseEpoch = epoch;
        queue.leasedKeys = queue.leasedKeys.mergeWith(report.runningKeys());
      }
      if (queue.leaseEpoch == epoch) {
        queue.leasedKeys = queue.leasedKeys.intersectWith(report.runningKeys());
        queue.progress = queue.progress.mergeWith(report.progress());
      }
    }
  }

  private void beginLeave(BeginLeaveRequest request) {
    for (int queueId = 0; queueId < QUEUE_COUNT; queueId++) {
      queues.get(queueId).granted &= request.retainedQueueIds().contains(queueId);
      revokeQueue(queueId);
    }
  }

  private CommitProgressResponse commitProgress(CommitProgressRequest request) {
    checkMembership(request.membershipId());
    List<Integer> rejectedIds = new ArrayList<>();
    for (QueueCommit commit : request.commits()) {
      StoredQueue queue = queues.get(commit.queueId());
      if (queue.granted && queue.epoch == commit.epoch()) {
        queue.progress = queue.progress.mergeWith(commit.progress());
        queue.granted = !(queue.revoked && commit.release());
      } else {
        rejectedIds.add(commit.queueId());
      }
    }
    return new CommitProgressResponse(rejectedIds);
  }

  private Encodable fetchEntries(FetchRequest request) {
    return target -> {
      long endOffset = Math.min(request.endOffset(), getEndOffset(request.queueId()));
      for (long offset = request.startOffset();
          offset < endOffset && target.readableBytes() < request.maxBytes();
          offset++) {
        if (offset < queues.get(request.queueId()).startOffset) {
          DeliveryEntries.writeGap(target, request.queueId(), offset, offset + 1);
        } else {
          writeEntry(target, request.queueId(), offset);
        }
      }
    };
  }

  private ReportFailuresResponse storeReport(ReportFailuresRequest request) {
    blockingMessages =
        request.topics().stream().flatMap(topic -> topic.messages().stream()).toList();
    return new ReportFailuresResponse(skippedPositions);
  }

  private void checkMembership(long senderId) {
    if (!joined || senderId != membershipId) {
      throw new PomeloException(ErrorCode.UNKNOWN_MEMBER, "membership " + senderId + " has ended");
    }
  }

  private final class NodeHandler implements RequestHandler {
    private final int nodeId;

    NodeHandler(int nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public void handleRequest(Request request, ByteBuf body) {
      requestTypes.add(request.type());
      if (scripts.get(request.type()) != null) {
        scripts.get(request.type()).accept(request, body);
        return;
      }
      if (request.type() == FrameType.FETCH && nodeId == fetchIgnoringNodeId) {
        return;
      }
      request.sendResponse(
          switch (request.type()) {
            case GET_METADATA, WATCH_METADATA -> metadata.getUpdateSince(0);
            case GET_NODE_STATUS -> describeNode();
            case RELAY -> throw new PomeloException(ErrorCode.UNSUPPORTED_REQUEST, "no relays");
            case JOIN_GROUP -> joinGroup();
            case HEARTBEAT -> describeAssignment(HeartbeatRequest.decode(body).membershipId());
            case COMMIT_PROGRESS -> commitProgress(CommitProgressRequest.decode(body));
            case REPORT_FAILURES -> storeReport(ReportFailuresRequest.decode(body));
            case FETCH -> fetchEntries(FetchRequest.decode(body));
            case IDENTIFY_GROUP -> Encodable.EMPTY;
            case EXCHANGE_COMMIT -> SignedCommit.decode(body);
            case DESCRIBE_QUEUES ->
                new DescribeQueuesResponse(
                    IntStream.range(0, QUEUE_COUNT)
                        .mapToObj(
                            id ->
                                new QueueDescription(
                                    id, 0, getEndOffset(id), QueueDescription.NO_SUBSCRIPTION))
                        .toList(),
                    /* metadataVersion= */ 0,
                    /* restoreGeneration= */ 0);
            default -> {
              handleCommand(request, body);
              yield Encodable.EMPTY;
            }
          });
    }

    @Override
    public void onConnectionClosed(ClientConnection connection) {
      streamsByNodeId.values().removeIf(stream -> stream.connection.equals(connection));
    }

    private void handleCommand(Request request, ByteBuf body) {
      switch (request.type()) {
        case LEAVE_GROUP -> endMembership();
        case BEGIN_LEAVE -> beginLeave(BeginLeaveRequest.decode(body));
        case UPDATE_KEY_LEASES -> updateLeases(UpdateKeyLeasesRequest.decode(body));
        case OPEN_STREAM ->
            streamsByNodeId.put(
                nodeId,
                new Stream(request.connection(), OpenStreamRequest.decode(body).streamId()));
        case UPDATE_STREAM -> updateStream(UpdateStreamRequest.decode(body));
        case CLOSE_STREAM -> {
          int streamId = CloseStreamRequest.decode(body).streamId();
          Stream congested = nodeId == congestedNodeId ? streamsByNodeId.get(nodeId) : null;
          if (congested != null) {
            sendPush(congested, target -> writePush(target, congested));
          }
          streamsByNodeId.values().removeIf(stream -> stream.streamId == streamId);
        }
        default -> throw new AssertionError("unexpected request " + request.type());
      }
    }

    private void updateStream(UpdateStreamRequest update) {
      Stream stream = streamsByNodeId.get(nodeId);
      if (stream != null && stream.streamId == update.streamId()) {
        stream.creditBytes += update.creditBytes();
        update.removedQueueIds().forEach(stream.offsetsByQueueId::remove);
        update
            .addedQueues()
            .forEach(queue -> stream.offsetsByQueueId.put(queue.queueId(), queue.offset()));
      }
    }

    private NodeStatus describeNode() {
      int leaderId = groupId * NODE_COUNT + LEADER_ID;
      ReplicaSummary replica =
          new ReplicaSummary(
              nodeId == leaderId ? NodeRole.LEADER : NodeRole.FOLLOWER, 1, leaderId, 0, 0);
      return new NodeStatus(
          new NodeDescriptor(
              nodeId, groupId, new UUID(0, nodeId), "broker-" + nodeId + ":7400", ""),
          1,
          0,
          "",
          "",
          "",
          metadata.getClusterId(),
          replica,
          replica,
          null,
          NodeVersion.FIRST_RELEASE);
    }
  }
}
