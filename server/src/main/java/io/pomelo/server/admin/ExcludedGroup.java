package io.pomelo.server.admin;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.DescribeQueuesRequest;
import io.pomelo.protocol.consumer.DescribeQueuesResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.ExcludedGroupDescription;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FindMessagesRequest.Source;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.GroupContents;
import io.pomelo.protocol.inspection.ListSubscriptionsRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.region.UnshippedDecisions;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.Retries;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a broker group that the cluster has given up, over one connection to its leader. The client
 * library cannot do that, because it follows the cluster's metadata.
 */
final class ExcludedGroup implements Closeable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final int PAGE_SIZE = 1024;

  /** A queue of the group. */
  record TopicQueue(TopicMetadata topic, QueueMetadata queue) {}

  /** {@code id} is the one that the sender has received. */
  record StoredRecord(MessageId id, TopicQueue location, FoundMessage found) {
    ByteBuf getRecord() {
      return Unpooled.wrappedBuffer(found.recordPrefix());
    }

    /** Returns the handle that the sender has received, also if the timer has fired. */
    @Nullable String findTimerHandle() {
      return toStoredMessage().getTimerHandle().orElse(null);
    }

    StoredMessage toStoredMessage() {
      return new StoredMessage(id, MessageRecord.getDeliverAtMs(getRecord(), 0));
    }

    GroupAdoption.Omission toOmission(String cause) {
      return new GroupAdoption.Omission(
          Objects.requireNonNullElse(findTimerHandle(), id.toString()),
          location.topic().name(),
          MessageRecord.getKey(getRecord(), 0),
          cause);
    }

    boolean isImported() {
      return MessageRecord.hasFlag(getRecord(), 0, MessageRecord.FLAG_IMPORTED);
    }
  }

  /** Receives the items of a paged result. */
  interface Visitor<T> {
    void visitItem(T item) throws IOException;
  }

  private final NodeSession session;
  private final ExcludedGroupDescription description;

  /** In the order of each topic's indexes, in which a sealed queue precedes its successors. */
  private final Map<Integer, TopicQueue> queuesById = new LinkedHashMap<>();

  private ExcludedGroup(NodeSession session, ExcludedGroupDescription description) {
    this.session = session;
    this.description = description;
    for (TopicMetadata topic : description.topics()) {
      topic
          .listQueues(description.getGroupId())
          .forEach(queue -> queuesById.put(queue.queueId(), new TopicQueue(topic, queue)));
    }
  }

  /** Connects to the node of {@code addresses} that leads group {@code groupId}. */
  static ExcludedGroup connectToLeader(
      NodeConnector connector, List<HostPort> addresses, int groupId) throws IOException {
    List<String> refusals = new ArrayList<>();
    for (HostPort address : addresses) {
      NodeSession session = new NodeClient(connector, address).openSession(REQUEST_TIMEOUT);
      try {
        ExcludedGroupDescription description = describeGroup(session, /* excludes= */ false);
        if (description.contents() == null) {
          session.close();
          throw NodeReplacement.newRefusal(
              "%s runs an earlier release, which cannot tell what its log has; upgrade the nodes of group %d first"
                  .formatted(address, description.getGroupId()));
        }
        if (description.getGroupId() == groupId) {
          return new ExcludedGroup(session, description);
        }
        refusals.add(address + ": the node belongs to group " + description.getGroupId());
      } catch (IOException e) {
        refusals.add(String.valueOf(e.getMessage()));
      }
      session.close();
    }
    throw new IOException(
        "no node leads group %d: %s".formatted(groupId, String.join("; ", refusals)));
  }

  private static ExcludedGroupDescription describeGroup(NodeSession session, boolean excludes)
      throws IOException {
    return ExcludedGroupDescription.decode(
        session.sendRequest(
            FrameType.DESCRIBE_EXCLUDED_GROUP, target -> target.writeBoolean(excludes)));
  }

  /** A group cannot learn by itself of a cluster that was restored at other addresses. */
  void excludeGroup() throws IOException {
    Retries.runWithRetries(REQUEST_TIMEOUT, () -> checkUnchanged(/* excludes= */ true));
  }

  /** Fails unless the group still refuses clients, and has the queues that it had. */
  void checkUnchanged(boolean excludes) throws IOException {
    ExcludedGroupDescription current = describeGroup(session, excludes);
    if (!current.isExcluded() || !current.topics().equals(description.topics())) {
      throw new IOException(
          "group %d still serves another copy of the cluster; stop that copy's other nodes, and repeat the command"
              .formatted(description.getGroupId()));
    }
  }

  /** A restored controller may have given the id to another group. */
  boolean isPartOf(ClusterMetadata metadata) {
    GroupMetadata listed = metadata.getTopology().findGroup(description.getGroupId());
    return listed != null
        && listed.initialDirectoryIds().equals(description.group().initialDirectoryIds());
  }

  int getGroupId() {
    return description.getGroupId();
  }

  GroupContents getContents() {
    return Objects.requireNonNull(description.contents());
  }

  /** Returns the current prefixes, which the group may have copied since the connection. */
  List<GroupContents.QueuePrefix> fetchPrefixes() throws IOException {
    return Objects.requireNonNull(describeGroup(session, /* excludes= */ false).contents())
        .prefixes();
  }

  Collection<TopicQueue> listQueues() {
    return queuesById.values();
  }

  Set<Integer> listQueueIds() {
    return Set.copyOf(queuesById.keySet());
  }

  List<TopicMetadata> listTopics() {
    return description.topics();
  }

  /** Returns the consumer groups of each topic id. */
  Map<Integer, Set<String>> listSubscriptions() throws IOException {
    Map<Integer, Set<String>> groupsByTopicId = new HashMap<>();
    readPages(
        FrameType.LIST_SUBSCRIPTIONS,
        Cursor.START,
        cursor -> new ListSubscriptionsRequest("", cursor),
        SubscriptionStatus::decode,
        status ->
            groupsByTopicId
                .computeIfAbsent(status.topicId(), _ -> new TreeSet<>())
                .add(status.consumerGroup()));
    return groupsByTopicId;
  }

  UUID getClusterId() {
    return description.clusterId();
  }

  /**
   * Returns, for each queue id of the topics that {@code filter} selects, the lowest offset that
   * some subscription has not acknowledged. That is the queue's start if it has no subscription.
   */
  Map<Integer, Long> findBacklogStarts(Predicate<TopicMetadata> filter) throws IOException {
    Map<Integer, Set<String>> groupsByTopicId = listSubscriptions();
    Map<Integer, Long> offsetsByQueueId = new HashMap<>();
    for (TopicMetadata topic : description.topics().stream().filter(filter).toList()) {
      Set<String> consumerGroups =
          new TreeSet<>(groupsByTopicId.getOrDefault(topic.topicId(), Set.of("")));
      if (TopicNames.isDeadLetterTopic(topic.name())) {
        // This subscription retains dead letters even before it exists.
        consumerGroups.add(SubscriptionId.RESOLVING_GROUP);
      }
      for (String consumerGroup : consumerGroups) {
        for (QueueDescription queue : describeQueues(topic, consumerGroup)) {
          offsetsByQueueId.merge(
              queue.queueId(), Math.max(queue.startOffset(), queue.watermark()), Math::min);
        }
      }
    }
    return offsetsByQueueId;
  }

  /** Returns the current end offset of each queue id. */
  Map<Integer, Long> findEndOffsets() throws IOException {
    Map<Integer, Long> offsetsByQueueId = new HashMap<>();
    for (TopicMetadata topic : description.topics()) {
      describeQueues(topic, "")
          .forEach(queue -> offsetsByQueueId.put(queue.queueId(), queue.endOffset()));
    }
    return offsetsByQueueId;
  }

  private List<QueueDescription> describeQueues(TopicMetadata topic, String consumerGroup)
      throws IOException {
    return DescribeQueuesResponse.decode(
            session.sendRequest(
                FrameType.DESCRIBE_QUEUES,
                new DescribeQueuesRequest(topic.topicId(), 0, consumerGroup)))
        .queues();
  }

  void readQueue(int queueId, long startOffset, long endOffset, Visitor<StoredRecord> visitor)
      throws IOException {
    FindMessagesRequest search = createSearch(Source.QUEUE, queueId, Limits.MAX_BODY_BYTES);
    Cursor cursor = new Cursor(startOffset, 0);
    while (cursor != null && cursor.major() < endOffset) {
      Page<FoundMessage> page = readMessagePage(search.withPage(cursor, PAGE_SIZE));
      for (FoundMessage found : page.items()) {
        if (found.offset() < endOffset) {
          visitor.visitItem(describeRecord(found));
        }
      }
      cursor = page.next();
    }
  }

  /**
   * Returns the first offset after the queue's prefix that became visible from {@code position} on.
   */
  OptionalLong findVisibleOffset(int queueId, long position) throws IOException {
    Page<FoundMessage> page =
        readMessagePage(
            createSearch(Source.QUEUE, queueId, 0).withPage(new Cursor(0, position), 1));
    if (!page.items().isEmpty()) {
      return OptionalLong.of(page.items().getFirst().offset());
    }
    return page.next() == null ? OptionalLong.empty() : OptionalLong.of(page.next().major());
  }

  void checkReadable(int queueId, long offset) throws IOException {
    readMessagePage(createSearch(Source.QUEUE, queueId, 0).withPage(new Cursor(offset, 0), 1));
  }

  private Page<FoundMessage> readMessagePage(FindMessagesRequest search) throws IOException {
    return Page.decode(session.sendRequest(FrameType.FIND_MESSAGES, search), FoundMessage::decode);
  }

  /** Reads a page of the log's decisions after {@code forkPosition}; the first has position 0. */
  UnshippedDecisions readDecisions(long forkPosition, long position) throws IOException {
    return UnshippedDecisions.decode(
        session.sendRequest(
            FrameType.READ_UNSHIPPED_DECISIONS,
            target -> target.writeLong(forkPosition).writeLong(position).writeInt(getGroupId())));
  }

  /** Visits the timers that are neither cancelled nor fired, by due time. */
  void readTimers(Visitor<StoredRecord> visitor) throws IOException {
    readRecords(
        createSearch(Source.TIMERS, 0, Limits.MAX_BODY_BYTES).withoutCancelledTimers(), visitor);
  }

  /** Visits the cancelled timers whose records are still stored, without their bodies. */
  void readCancelledTimers(Visitor<StoredRecord> visitor) throws IOException {
    readRecords(
        createSearch(Source.TIMERS, 0, 0),
        timer -> {
          if (timer.found().state() == MessageState.CANCELLED) {
            visitor.visitItem(timer);
          }
        });
    Set<MessageId> liveIds = new HashSet<>();
    readRecords(
        createSearch(Source.TRANSACTIONS, 0, 0).withoutCancelledTimers(),
        held -> liveIds.add(held.id()));
    readHeldMessages(
        held -> {
          if (!liveIds.contains(held.id())) {
            visitor.visitItem(held);
          }
        });
  }

  /** Visits the half messages and those that wait behind them, in no particular order. */
  void readHeldMessages(Visitor<StoredRecord> visitor) throws IOException {
    readRecords(createSearch(Source.TRANSACTIONS, 0, 0), visitor);
  }

  /**
   * Visits {@code held}, a result of {@link #readHeldMessages}, with its body, unless it is a
   * cancelled timer.
   */
  void readHeldBody(StoredRecord held, Visitor<StoredRecord> visitor) throws IOException {
    FindMessagesRequest search =
        createSearch(Source.TRANSACTIONS, 0, Limits.MAX_BODY_BYTES).withoutCancelledTimers();
    readRecords(search.withFilter(search.filter().withPosition(held.found().position())), visitor);
  }

  private static FindMessagesRequest createSearch(Source source, int queueId, int maxBodyBytes) {
    MessageFilter filter =
        new MessageFilter(MessageFilter.ANY, KeyHash.NO_KEY, MessageFilter.ANY, 0, Long.MAX_VALUE);
    return new FindMessagesRequest(source, queueId, filter, Cursor.START, PAGE_SIZE, maxBodyBytes);
  }

  private void readRecords(FindMessagesRequest search, Visitor<StoredRecord> visitor)
      throws IOException {
    readPages(
        FrameType.FIND_MESSAGES,
        search.cursor(),
        cursor -> search.withPage(cursor, PAGE_SIZE),
        FoundMessage::decode,
        found -> visitor.visitItem(describeRecord(found)));
  }

  private StoredRecord describeRecord(FoundMessage found) {
    ByteBuf record = Unpooled.wrappedBuffer(found.recordPrefix());
    int queueId = MessageRecord.getQueueId(record, 0);
    return new StoredRecord(
        new MessageId(getClusterId(), description.getGroupId(), found.position())
            .toOriginalId(record, 0),
        Objects.requireNonNull(queuesById.get(queueId), () -> "queue " + queueId + " is unknown"),
        found);
  }

  private <T extends Encodable> void readPages(
      FrameType type,
      Cursor start,
      Function<Cursor, Encodable> requestFactory,
      Function<ByteBuf, T> itemDecoder,
      Visitor<T> visitor)
      throws IOException {
    Cursor cursor = start;
    while (cursor != null) {
      Page<T> page =
          Page.decode(session.sendRequest(type, requestFactory.apply(cursor)), itemDecoder);
      for (T item : page.items()) {
        visitor.visitItem(item);
      }
      cursor = page.next();
    }
  }

  @Override
  public void close() throws IOException {
    session.close();
  }
}
