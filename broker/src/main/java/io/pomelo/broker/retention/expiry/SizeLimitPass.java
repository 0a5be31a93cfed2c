package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.archive.ArchiveService;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.measurement.CutoffSearch;
import io.pomelo.broker.retention.measurement.MessageSizes;
import io.pomelo.broker.retention.measurement.TopicSizeScan;
import io.pomelo.broker.retention.measurement.TopicSizes;
import io.pomelo.broker.retention.measurement.WalkQueue;
import io.pomelo.broker.retention.policy.DropAllowances;
import io.pomelo.broker.retention.policy.QuotaDecision;
import io.pomelo.broker.retention.policy.QuotaPolicy;
import io.pomelo.broker.retention.policy.ReplayAllowances;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One pass of the leader over all topics, which spans many polls. It measures them, applies the
 * {@link QuotaPolicy}, and finds the positions of its trims. No expiry may be applied meanwhile, or
 * the same excess would be removed twice.
 */
final class SizeLimitPass {
  private final BrokerContext context;
  private final QueueTable queues;
  private final TopicSizeScan scan;
  private final QuotaPolicy.GroupSizes group;
  private final ReplayAllowances replays;
  private final DropAllowances drops;
  private final MovedMessageLimits movedLimits;
  private final ArchiveService archive;

  /**
   * Precedes the measurement, so that a message that is uploaded meanwhile does not count twice.
   */
  private final Map<Integer, Long> uploadedBytesByTopicId;

  private final WalkQueue searches = new WalkQueue();
  private final ExpiryScan.SizeCutoffs cutoffs = new ExpiryScan.SizeCutoffs();
  private @Nullable QuotaDecision decision;

  SizeLimitPass(
      BrokerContext context,
      QueueTable queues,
      TopicSizeScan scan,
      QuotaPolicy.GroupSizes group,
      ReplayAllowances replays,
      DropAllowances drops,
      MovedMessageLimits movedLimits,
      ArchiveService archive) {
    this.archive = archive;
    uploadedBytesByTopicId = archive.getTotalBytesByTopicId();
    this.context = context;
    this.queues = queues;
    this.scan = scan;
    this.group = group;
    this.replays = replays;
    this.drops = drops;
    this.movedLimits = movedLimits;
    movedLimits.removeTopics(this::isDeleted);
    replays.removeTopics(this::isDeleted);
    drops.removeTopics(this::isDeleted);
  }

  /** Does a bounded amount of work, and returns the decision once the pass is complete. */
  @Nullable QuotaDecision advancePass() {
    if (decision == null && scan.advanceScan()) {
      List<TopicSizes> topics = scan.listSizes();
      if (archive.isInUse()) {
        topics.forEach(this::limitArchivedSize);
        topics = topics.stream().map(TopicSizes::withoutAutomaticLimits).toList();
      }
      drops.setHasMovedBacklog(
          topics.stream().map(TopicSizes::backlog).anyMatch(movedLimits::hasMovedMessages));
      decision = QuotaPolicy.decideQuotas(group, topics, replays, drops);
      decision.trims().forEach(this::addSearches);
    }
    return decision != null && searches.advanceWalks(context::requestPoll) ? decision : null;
  }

  ExpiryScan.SizeCutoffs getCutoffs() {
    return cutoffs;
  }

  private void limitArchivedSize(TopicSizes sizes) {
    TopicMetadata topic = queues.findTopicById(sizes.topicId());
    if (topic == null || sizes.retained() == null || !topic.config().equals(sizes.config())) {
      return;
    }
    movedLimits.recordImportEnd(topic);
    long excessBytes =
        uploadedBytesByTopicId.getOrDefault(topic.topicId(), 0L)
            + movedLimits.countUnmovedBytes(sizes.retained())
            - topic.config().retentionBytes();
    if (excessBytes > 0) {
      archive.requestSizeCutoff(topic, excessBytes);
    }
  }

  private boolean isDeleted(int topicId) {
    return queues.findTopicById(topicId) == null;
  }

  private void addSearches(QuotaDecision.Trim trim) {
    if (!MovedMessageLimits.isLimitSeparate(trim)) {
      Long2LongHashMap cutoffsByTopicId =
          trim.isAcknowledgedOnly() ? cutoffs.acknowledged() : cutoffs.all();
      addSearch(
          trim.messages(),
          trim.limitBytes(),
          cutoff -> raiseCutoff(cutoffsByTopicId, trim.topicId(), cutoff));
      return;
    }
    for (MessageSizes messages : movedLimits.splitTrim(trim)) {
      addSearch(
          messages,
          trim.limitBytes(),
          cutoff ->
              messages
                  .parts()
                  .forEach(part -> raiseCutoff(cutoffs.byQueueId(), part.queueId(), cutoff)));
    }
  }

  private void addSearch(MessageSizes messages, long limitBytes, LongConsumer onFound) {
    searches.addWalk(new CutoffSearch(queues.getIndexStore(), messages, limitBytes, onFound));
  }

  static void raiseCutoff(Long2LongHashMap cutoffsById, int id, long cutoff) {
    if (cutoff > cutoffsById.get(id)) {
      cutoffsById.put(id, cutoff);
    }
  }
}
