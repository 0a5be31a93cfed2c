package io.pomelo.client.producer;

import io.pomelo.client.CrossGroupTransactionException;
import io.pomelo.client.Message;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The group and queues of one send. A producer reuses one instance, under its buffer's lock. */
final class Route {
  /** 2^64 divided by the golden ratio, whose multiples cover the hash space evenly. */
  private static final long KEYLESS_HASH_STEP = 0x9e3779b97f4a7c15L;

  private static final int NO_GROUP = -1;

  /** The attempts of a call stay with one group through an election, or each would be stored. */
  private static final long ELECTION_TOLERANCE_NANOS = TimeUnit.SECONDS.toNanos(4);

  @FunctionalInterface
  interface GroupHealth {
    /** Returns false if the group has been failing for at least {@code toleranceNanos}. */
    boolean isAvailable(int groupId, long toleranceNanos);
  }

  private final GroupHealth groupHealth;
  private final int[] queueIds = new int[Limits.MAX_TRANSACTION_MESSAGES];
  private long keylessHash;
  private @Nullable UUID callId;
  private int groupId;
  private int shardId;
  private long requiredMetadataVersion;
  private long metadataVersion;

  /** Different values of {@code seed} keep short-lived producers from all using the same queue. */
  Route(long seed, GroupHealth groupHealth) {
    this.groupHealth = groupHealth;
    keylessHash = seed * KEYLESS_HASH_STEP;
  }

  int getGroupId() {
    return groupId;
  }

  int getQueueId(int messageIndex) {
    return queueIds[messageIndex];
  }

  /** Returns the version of the metadata by which the send was routed. */
  long getMetadataVersion() {
    return metadataVersion;
  }

  long getRequiredMetadataVersion() {
    return requiredMetadataVersion;
  }

  /**
   * Routes {@code messages}. If they have no key, a {@code callId} selects their queue.
   *
   * @throws io.pomelo.protocol.PomeloException if {@code metadata} lacks one of their topics
   * @throws CrossGroupTransactionException if they cannot share a group
   */
  void routeMessages(ClusterMetadata metadata, List<Message> messages, @Nullable UUID callId) {
    this.callId = callId;
    groupId = NO_GROUP;
    requiredMetadataVersion = 0;
    metadataVersion = metadata.getVersion();
    int firstIndex = messages.size() == 1 ? 0 : findMostConstrained(metadata, messages);
    groupId = routeMessage(metadata, messages, firstIndex);
    for (int i = 0; i < messages.size(); i++) {
      int messageGroupId = i == firstIndex ? groupId : routeMessage(metadata, messages, i);
      if (messageGroupId != groupId) {
        throw new CrossGroupTransactionException(
            String.format(
                Locale.ROOT,
                "message %d (topic '%s') routes to group %d, but message %d (topic '%s') to group %d;"
                    + " use one key, and topics that have a queue in every group",
                firstIndex,
                messages.get(firstIndex).getTopic(),
                groupId,
                i,
                messages.get(i).getTopic(),
                messageGroupId));
      }
    }
  }

  /** Returns the index of the message with the fewest possible groups, which selects the group. */
  private static int findMostConstrained(ClusterMetadata metadata, List<Message> messages) {
    int bestIndex = 0;
    int fewestRanges = Integer.MAX_VALUE;
    for (int i = 0; i < messages.size() && fewestRanges > 1; i++) {
      Message message = messages.get(i);
      int rangeCount =
          message.getPlacementHash() != KeyHash.NO_KEY
              ? 1
              : metadata.getTopic(message.getTopic()).queueRanges().size();
      if (rangeCount < fewestRanges) {
        bestIndex = i;
        fewestRanges = rangeCount;
      }
    }
    return bestIndex;
  }

  /** Selects the queue of one message, and returns its group. */
  private int routeMessage(ClusterMetadata metadata, List<Message> messages, int index) {
    TopicMetadata topic = metadata.getTopic(messages.get(index).getTopic());

    long keyHash = messages.get(index).getPlacementHash();
    if (keyHash != KeyHash.NO_KEY) {
      QueueRange range = topic.routeKey(keyHash);
      return selectQueue(index, range, range.getQueueId(keyHash));
    }
    keylessHash += KEYLESS_HASH_STEP;
    long hash = callId == null ? keylessHash : callId.getLeastSignificantBits();
    QueueRange range = topic.routeKey(hash);
    int queueIndex = range.getQueueId(hash) - range.firstQueueId();
    if (!acceptsKeylessMessage(range) || (groupId != NO_GROUP && range.shardId() != shardId)) {
      range = findKeylessRange(topic, range);
    }
    return selectQueue(index, range, range.firstQueueId() + queueIndex % range.queueCount());
  }

  /** A move refuses a transaction that has messages both inside and outside its shard. */
  private QueueRange findKeylessRange(TopicMetadata topic, QueueRange drawn) {
    QueueRange best = drawn;
    for (QueueRange range : topic.queueRanges()) {
      if (groupId != NO_GROUP && range.shardId() == shardId) {
        return range;
      }
      if (!acceptsKeylessMessage(best) && acceptsKeylessMessage(range)) {
        best = range;
      }
    }
    return best;
  }

  private int selectQueue(int index, QueueRange range, int queueId) {
    if (groupId == NO_GROUP) {
      shardId = range.shardId();
    }
    queueIds[index] = queueId;
    requiredMetadataVersion = Math.max(requiredMetadataVersion, range.openedVersion());
    return range.groupId();
  }

  /** A message without a key follows its transaction, and otherwise avoids a failing group. */
  private boolean acceptsKeylessMessage(QueueRange range) {
    return groupId == NO_GROUP
        ? groupHealth.isAvailable(range.groupId(), callId == null ? 0 : ELECTION_TOLERANCE_NANOS)
        : range.groupId() == groupId;
  }
}
