package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.measurement.CutoffSearch;
import io.pomelo.broker.retention.measurement.TopicSizeScan;
import io.pomelo.broker.retention.measurement.WalkQueue;
import io.pomelo.broker.retention.policy.DropAllowances;
import io.pomelo.broker.retention.policy.QuotaDecision;
import io.pomelo.broker.retention.policy.QuotaPolicy;
import io.pomelo.broker.retention.policy.ReplayAllowances;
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
  private final WalkQueue searches = new WalkQueue();
  private final ExpiryScan.SizeCutoffs cutoffs = new ExpiryScan.SizeCutoffs();
  private @Nullable QuotaDecision decision;

  SizeLimitPass(
      BrokerContext context,
      QueueTable queues,
      TopicSizeScan scan,
      QuotaPolicy.GroupSizes group,
      ReplayAllowances replays,
      DropAllowances drops) {
    this.context = context;
    this.queues = queues;
    this.scan = scan;
    this.group = group;
    this.replays = replays;
    this.drops = drops;
    replays.removeTopics(this::isDeleted);
    drops.removeTopics(this::isDeleted);
  }

  /** Does a bounded amount of work, and returns the decision once the pass is complete. */
  @Nullable QuotaDecision advancePass() {
    if (decision == null && scan.advanceScan()) {
      decision = QuotaPolicy.decideQuotas(group, scan.listSizes(), replays, drops);
      decision.trims().forEach(this::addSearch);
    }
    return decision != null && searches.advanceWalks(context::requestPoll) ? decision : null;
  }

  ExpiryScan.SizeCutoffs getCutoffs() {
    return cutoffs;
  }

  private boolean isDeleted(int topicId) {
    return queues.findTopicById(topicId) == null;
  }

  private void addSearch(QuotaDecision.Trim trim) {
    Long2LongHashMap cutoffsByTopicId =
        trim.isAcknowledgedOnly() ? cutoffs.acknowledged() : cutoffs.all();
    searches.addWalk(
        new CutoffSearch(
            queues.getIndexStore(),
            trim.messages(),
            trim.limitBytes(),
            cutoff -> {
              if (cutoff > cutoffsByTopicId.get(trim.topicId())) {
                cutoffsByTopicId.put(trim.topicId(), cutoff);
              }
            }));
  }
}
