package io.pomelo.server.admin;

import io.pomelo.client.AdminClient;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.inspection.RecordIdRanges;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import io.pomelo.protocol.metadata.SubscriptionTable;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.server.admin.ExcludedGroup.StoredRecord;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.Retries;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells, by original id, whether the cluster has a record of a group outside it. The record ids
 * that the cluster's groups have issued decide that. Where they cannot, the cluster is searched.
 */
final class ClusterRecords {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);

  private record FencedLog(RecordIdRanges recordIds, LogFork fork, long ownershipVersion) {}

  /** Returns the cluster's message with an id, or null. */
  interface MessageSearch {
    @Nullable MessageDetails findMessage(MessageId id) throws IOException;
  }

  private final MessageSearch search;
  private final Map<Integer, RecordIdRanges> rangesByGroupId = new HashMap<>();
  private final Map<Integer, Long> handoverPositionsByGroupId = new HashMap<>();
  private final Map<Integer, Set<Integer>> queueIdsByGroupId = new HashMap<>();
  private final Map<Integer, FencedLog> fencedLogsByGroupId = new HashMap<>();
  private final Map<Integer, SubscriptionTable> subscriptionsByHolderId = new HashMap<>();
  private final Map<Integer, TopicConfig> configsByTopicId = new HashMap<>();
  private SubscriptionTable subscriptions = SubscriptionTable.EMPTY;
  private Set<Integer> failoverGroupIds = Set.of();

  /** Knows no group of the cluster. */
  ClusterRecords(MessageSearch search) {
    this.search = search;
  }

  /** Asks the leader of each of the cluster's groups. */
  ClusterRecords(AdminClient admin, NodeConnector connector) throws IOException {
    this(id -> findMessage(admin, id));
    ClusterMetadata metadata = admin.describeCluster();
    metadata.streamTopics().forEach(topic -> configsByTopicId.put(topic.topicId(), topic.config()));
    for (GroupMetadata group : metadata.getGroups()) {
      List<HostPort> addresses =
          metadata.listGroupNodes(group.groupId()).stream()
              .map(node -> HostPort.parse(node.clientAddress()))
              .toList();
      Retries.runWithRetries(
          LEADER_TIMEOUT,
          () -> {
            try (ExcludedGroup leader =
                ExcludedGroup.connectToLeader(connector, addresses, group.groupId())) {
              rangesByGroupId.put(group.groupId(), leader.getContents().recordIds());
              subscriptions = leader.getContents().subscriptions();
              queueIdsByGroupId.put(group.groupId(), leader.listQueueIds());
              handoverPositionsByGroupId.put(
                  group.groupId(), leader.getContents().lastHandoverPosition());
            }
          });
    }
  }

  @Nullable RecordIdRanges findRanges(int groupId) {
    return rangesByGroupId.get(groupId);
  }

  /** Adds a fenced group that the standby had copied up to {@code fork}. */
  void addFencedLog(int groupId, RecordIdRanges recordIds, long ownershipVersion, LogFork fork) {
    fencedLogsByGroupId.put(groupId, new FencedLog(recordIds, fork, ownershipVersion));
  }

  /** Adds the subscriptions of a group outside the cluster. */
  void addSubscriptions(int holderId, SubscriptionTable holderSubscriptions) {
    subscriptionsByHolderId.put(holderId, holderSubscriptions);
  }

  /** Sets the groups of which the standby had a copy at the failover. */
  void setFailoverGroupIds(Set<Integer> groupIds) {
    failoverGroupIds = groupIds;
  }

  /** Returns false if the log of the group that has issued {@code id} lacks it in the cluster. */
  private boolean mayHaveRecord(MessageId id) {
    FencedLog origin = fencedLogsByGroupId.get(id.groupId());
    long position = origin == null ? -1 : origin.recordIds().findPosition(id.position());
    if (origin != null && position >= 0) {
      return position < origin.fork().maxEndPosition();
    }
    RecordIdRanges ranges = rangesByGroupId.get(id.groupId());
    return ranges == null || ranges.findPosition(id.position()) >= 0;
  }

  /** Returns whether an outcome of {@code id} in group {@code holderId} concerns the cluster. */
  boolean mayHaveOutcome(MessageId id, int holderId) throws IOException {
    boolean isImported = id.groupId() != holderId;
    if (!fencedLogsByGroupId.containsKey(holderId)) {
      return isImported && (hasStayed(id) || hasStoredRecord(id));
    }
    return mayHaveRecord(id) || (isImported && searchRecord(id));
  }

  /** Returns whether the cluster has, or has had, a record of group {@code holderId}. */
  boolean hasRecord(StoredRecord record, int holderId) throws IOException {
    MessageId id = record.id();
    FencedLog holder = fencedLogsByGroupId.get(holderId);
    if (holder == null) {
      return record.isImported()
          && ((hasStayed(id) && isAbsenceAnOutcome(record, holderId)) || hasStoredRecord(id));
    }
    if (record.isImported()
        && !rangesByGroupId.containsKey(id.groupId())
        && isShared(holder, record.found().position())
        && (!failoverGroupIds.contains(id.groupId())
            || isShared(holder, holder.ownershipVersion()))) {
      // The failover has undone no move that was shipped, or whose source was already removed.
      return true;
    }
    if (!mayHaveRecord(id)) {
      // A move waits only for the target's standby, so the cluster may have just the copy.
      return mayHaveCopy(record, holder)
          && (hasActiveCopy(record, holderId, holder) || searchRecord(id));
    }
    FencedLog origin = fencedLogsByGroupId.get(id.groupId());
    return (origin == null ? isIssued(id) : isShared(origin, id.position())) || searchRecord(id);
  }

  /**
   * Returns whether the cluster may have had, and then deleted, a record for which {@link
   * #hasRecord} is false. A search finds neither an expired message nor a purged timer.
   */
  boolean mayHaveDeletedRecord(StoredRecord record, int holderId) {
    FencedLog holder = fencedLogsByGroupId.get(holderId);
    return holder == null
        ? record.isImported() && mayHaveRecord(record.id())
        : mayHaveCopy(record, holder);
  }

  /** Returns true only if the cluster's group has stored {@code id}, and not handed it over. */
  private boolean hasStayed(MessageId id) {
    RecordIdRanges ranges = rangesByGroupId.get(id.groupId());
    return ranges != null
        && isIssued(id)
        && ranges.findPosition(id.position())
            >= handoverPositionsByGroupId.getOrDefault(id.groupId(), Long.MAX_VALUE);
  }

  private boolean hasStoredRecord(MessageId id) throws IOException {
    return mayHaveRecord(id) && searchRecord(id);
  }

  /**
   * Returns whether the cluster can lack {@code record} only because it was cancelled, rolled back
   * or consumed. It keeps nothing for a subscription or a retention that only the holder knows.
   */
  private boolean isAbsenceAnOutcome(StoredRecord record, int holderId) {
    MessageState state = record.found().state();
    if (state == MessageState.SCHEDULED || state == MessageState.CANCELLED) {
      return true;
    }
    if (record.findTimerHandle() == null
        && !MessageRecord.hasFlag(record.getRecord(), 0, MessageRecord.FLAG_TRANSACTIONAL)) {
      return false;
    }
    int topicId = record.location().topic().topicId();
    SubscriptionTable holder =
        subscriptionsByHolderId.getOrDefault(holderId, SubscriptionTable.EMPTY);
    boolean hasSameConfig =
        record.location().topic().config().equals(configsByTopicId.get(topicId));
    return holder.isEnabled()
        && (hasSameConfig || !holder.getTopic(topicId).byConsumerGroup().isEmpty())
        && holder.getTopic(topicId).byConsumerGroup().entrySet().stream()
            .allMatch(
                entry -> {
                  SubscriptionMetadata own =
                      subscriptions.findSubscription(entry.getKey(), topicId);
                  return own != null && own.createdVersion() == entry.getValue().createdVersion();
                });
  }

  /** Returns true only if the cluster has the copy and its move's decision, and has kept both. */
  private boolean hasActiveCopy(StoredRecord record, int holderId, FencedLog holder) {
    return isShared(holder, record.found().position())
        && isShared(holder, holder.ownershipVersion())
        && queueIdsByGroupId
            .getOrDefault(holderId, Set.of())
            .contains(record.location().queue().queueId());
  }

  private static boolean mayHaveCopy(StoredRecord record, FencedLog holder) {
    long position = holder.recordIds().findPosition(record.found().position());
    return record.isImported() && position >= 0 && position < holder.fork().maxEndPosition();
  }

  private static boolean isShared(FencedLog log, long recordId) {
    long position = log.recordIds().findPosition(recordId);
    return position >= 0 && position < log.fork().sharedEndPosition();
  }

  /** Returns true only if the cluster's group has certainly given {@code id} to a record. */
  private boolean isIssued(MessageId id) {
    RecordIdRanges ranges = rangesByGroupId.get(id.groupId());
    long position = ranges == null ? -1 : ranges.findPosition(id.position());
    if (ranges == null || position < 0) {
      return false;
    }
    int epochIndex = ranges.findEpochIndex(id.position());
    return epochIndex == ranges.epochs().size() - 1
        || position < ranges.getEndPosition(epochIndex) - LogFork.MAX_EPOCH_EXCESS_BYTES;
  }

  /** Returns whether the cluster has stored {@code id}, which an earlier run has received. */
  boolean hasSentRecord(MessageId id) throws IOException {
    return isIssued(id) || searchRecord(id);
  }

  private boolean searchRecord(MessageId id) throws IOException {
    return search.findMessage(id) != null;
  }

  static @Nullable MessageDetails findMessage(AdminClient admin, MessageId id) throws IOException {
    try {
      return admin.getMessages().getMessage(id.toString());
    } catch (PomeloException e) {
      if (e.getErrorCode() == ErrorCode.MESSAGE_NOT_FOUND) {
        return null;
      }
      throw new IOException(
          "cannot tell whether the cluster has message %s: %s; repeat the command"
              .formatted(id, e.getMessage()),
          e);
    }
  }
}
