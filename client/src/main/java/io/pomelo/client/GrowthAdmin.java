package io.pomelo.client;

import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.growth.RebalancePlan;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.concurrent.CompletableFuture;

/**
 * Splits queues and moves shards between broker groups, under load. The controller carries out the
 * moves after a call has returned; {@link #describeGrowth} shows their progress.
 */
public interface GrowthAdmin {
  /**
   * Splits queues of {@code topic} so that it has {@code queueCount}, which must not be lower than
   * now. For a topic with Remoting consumers, it takes the cluster setting {@code split-delay}.
   */
  TopicMetadata raiseQueueCount(String topic, int queueCount);

  CompletableFuture<TopicMetadata> raiseQueueCountAsync(String topic, int queueCount);

  /** Starts to balance the measured load among all groups that are not being removed. */
  ClusterMetadata startRebalance();

  CompletableFuture<ClusterMetadata> startRebalanceAsync();

  /**
   * Starts to drain and remove a group, or with {@link GroupStatus#ACTIVE} cancels that; both
   * rebalance.
   */
  ClusterMetadata setGroupStatus(int groupId, GroupStatus status);

  CompletableFuture<ClusterMetadata> setGroupStatusAsync(int groupId, GroupStatus status);

  /** Returns the moves that {@link #startRebalance} would make now, and changes nothing. */
  RebalancePlan planRebalance();

  CompletableFuture<RebalancePlan> planRebalanceAsync();

  /** Returns the moves and removals that are unfinished, and what they wait for. */
  GrowthStatus describeGrowth();

  CompletableFuture<GrowthStatus> describeGrowthAsync();
}
