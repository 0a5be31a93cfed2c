package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.measurement.MessageSizes;
import io.pomelo.broker.retention.policy.QuotaDecision;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.QueueLayout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a move from deleting messages through a size limit, which applies in each group separately.
 * Messages that were in different groups never displace each other: the queues of each move, and
 * those that never moved, have the limit for themselves until the messages since the last move
 * exceed it. The state belongs to one term of leadership, and its loss deletes nothing.
 */
final class MovedMessageLimits {
  private static final Logger LOGGER = LoggerFactory.getLogger(MovedMessageLimits.class);

  /** No imported record of the topic is above {@code position} while its layouts are unchanged. */
  private record ImportEnd(List<Integer> layoutRevisions, long position) {}

  private final BrokerContext context;
  private final QueueTable queues;
  private final Set<Integer> loggedTopicIds = new HashSet<>();
  private final Map<Integer, ImportEnd> importEndsByTopicId = new HashMap<>();

  MovedMessageLimits(BrokerContext context, QueueTable queues) {
    this.context = context;
    this.queues = queues;
  }

  /** Returns whether the limit of {@code trim} applies to the results of {@link #splitTrim}. */
  static boolean isLimitSeparate(QuotaDecision.Trim trim) {
    return trim.messages().bytesSinceMove() <= trim.limitBytes();
  }

  /** Returns the sets of queues that arrived together and exceed the limit by themselves. */
  List<MessageSizes> splitTrim(QuotaDecision.Trim trim) {
    TopicMetadata topic = queues.findTopicById(trim.topicId());
    if (topic != null && loggedTopicIds.add(trim.topicId())) {
      LOGGER.warn(
          "Since a move, topic {} has {} bytes in group {}, above its limit of {} bytes for each"
              + " group. Its former parts have that limit separately until newer messages exceed"
              + " it; to keep more than the limit after that, raise --retention-size or"
              + " --backlog-quota with 'pomelo topic alter'",
          topic.name(),
          trim.messages().recordBytes(),
          context.groupId(),
          trim.limitBytes());
    }
    return trim.messages().parts().stream()
        .collect(
            Collectors.groupingBy(
                part -> getLayout(part.queueId()).getActivationPosition(),
                TreeMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(MessageSizes::ofParts)
        .filter(sizes -> sizes.recordBytes() > trim.limitBytes())
        .toList();
  }

  boolean hasMovedMessages(MessageSizes messages) {
    return messages.parts().stream().anyMatch(this::isMoved);
  }

  /** Omits the queues with moved messages, whose size must not expire those that stay here. */
  long countUnmovedBytes(MessageSizes messages) {
    return messages.recordBytes()
        - messages.parts().stream()
            .filter(this::isMoved)
            .mapToLong(MessageSizes.QueuePart::byteCount)
            .sum();
  }

  private boolean isMoved(MessageSizes.QueuePart part) {
    return getLayout(part.queueId()).mayHaveInPrefix(part.firstVisiblePosition());
  }

  /** Notes up to where the topic's records may be imported, if that has changed. */
  void recordImportEnd(TopicMetadata topic) {
    List<Integer> layoutRevisions =
        topic.listQueues(context.groupId()).stream()
            .map(QueueMetadata::queueId)
            .filter(this::retainsPrefix)
            .map(queueId -> getLayout(queueId).computeRevision(0))
            .toList();
    if (layoutRevisions.isEmpty()) {
      importEndsByTopicId.remove(topic.topicId());
    } else {
      importEndsByTopicId.merge(
          topic.topicId(),
          new ImportEnd(layoutRevisions, context.dispatcher().getCommandPosition()),
          (known, current) -> known.layoutRevisions().equals(layoutRevisions) ? known : current);
    }
  }

  /**
   * Returns whether the archive's size cutoff at {@code position} applies to the topic. The archive
   * orders imported messages by the time of their copy, and has no sizes by queue. Only a cutoff
   * above all copies therefore shows that newer messages exceed the limit.
   */
  boolean isArchiveCutoffValid(int topicId, long position) {
    Optional.ofNullable(queues.findTopicById(topicId)).ifPresent(this::recordImportEnd);
    ImportEnd end = importEndsByTopicId.get(topicId);
    return end == null || position >= end.position();
  }

  void removeTopics(IntPredicate isDeleted) {
    loggedTopicIds.removeIf(isDeleted::test);
    importEndsByTopicId.keySet().removeIf(isDeleted::test);
  }

  private boolean retainsPrefix(int queueId) {
    return queues.hasRetainedMessages(queueId)
        && getLayout(queueId).mayHaveInPrefix(queues.getExpiredPosition(queueId));
  }

  private QueueLayout getLayout(int queueId) {
    return queues.getIndexStore().getLayout(queueId);
  }
}
