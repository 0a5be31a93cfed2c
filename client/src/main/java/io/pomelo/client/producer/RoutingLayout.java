package io.pomelo.client.producer;

import io.pomelo.client.Message;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The metadata by which a producer routes, and the groups that are <i>outdated</i>: they may have
 * unresolved sends to queues that have since been split or moved.
 *
 * <p>Invariant: all unresolved sends of one topic and key are with one group, in call order. New
 * sends of a moved key therefore stay behind the earlier ones, untransmitted, until the outdated
 * group has no batch in flight and all its sends are routed again. A transaction that waits so
 * takes the later sends of all its keys with it; only their earlier sends may be with another
 * group. The buffer's lock guards this.
 */
final class RoutingLayout {
  private record PlacementKey(String topic, long hash) {
    PlacementKey(Message message) {
      this(message.getTopic(), message.getPlacementHash());
    }
  }

  /**
   * @param transactionIndexes for each key of a transaction that waits with the group, the call
   *     index of the first such transaction. The key itself need not have moved.
   */
  private record Reroute(
      int groupId,
      Set<HashRange> hashRanges,
      ClusterMetadata previous,
      Map<PlacementKey, Long> transactionIndexes) {
    boolean coversSend(PendingSend send) {
      return send.getMessages().stream()
          .anyMatch(
              message ->
                  coversMessage(message)
                      || send.getCallIndex()
                          > transactionIndexes.getOrDefault(
                              new PlacementKey(message), Long.MAX_VALUE));
    }

    void addTransaction(PendingSend send) {
      send.getMessages().stream()
          .filter(message -> message.getPlacementHash() != KeyHash.NO_KEY)
          .forEach(
              message ->
                  transactionIndexes.merge(
                      new PlacementKey(message), send.getCallIndex(), Math::min));
    }

    /**
     * A topic that was created since may share a transaction with the others, so it follows them.
     */
    private boolean coversMessage(Message message) {
      long keyHash = message.getPlacementHash();
      TopicMetadata topic = previous.findTopic(message.getTopic());
      return keyHash != KeyHash.NO_KEY
          && (topic == null || topic.routeKey(keyHash).groupId() == groupId)
          && hashRanges.stream().anyMatch(range -> range.contains(KeyHash.getRoutingHash(keyHash)));
    }
  }

  /** Oldest first. */
  private final List<Reroute> reroutes = new ArrayList<>();

  private ClusterMetadata metadata = ClusterMetadata.EMPTY;

  /** {@link #metadata}, or null while any group is outdated. */
  private volatile @Nullable ClusterMetadata settledMetadata;

  ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Returns whether {@code latest} is in use and no group is outdated. It needs no lock. */
  boolean isSettledAt(ClusterMetadata latest) {
    // Applying a move changes the metadata, but not its version.
    return latest.equals(settledMetadata);
  }

  /**
   * Routes by {@code latest} from now on, and returns those of {@code usedGroupIds} that this
   * outdates.
   */
  Set<Integer> switchTo(ClusterMetadata latest, Set<Integer> usedGroupIds) {
    Map<Integer, Set<HashRange>> changedHashesByGroup = new TreeMap<>();
    // Only a used topic can have unresolved sends. Looking it up makes it used in latest too.
    for (TopicMetadata previous : metadata.streamUsedTopics().toList()) {
      TopicMetadata topic = latest.findTopic(previous.name());
      if (topic != null && topic.topicId() == previous.topicId()) {
        for (QueueRange range : previous.listRangesReplacedIn(topic)) {
          if (usedGroupIds.contains(range.groupId())) {
            changedHashesByGroup
                .computeIfAbsent(range.groupId(), groupId -> new HashSet<>())
                .add(range.hashRange());
          }
        }
      }
    }
    changedHashesByGroup.forEach(
        (groupId, hashRanges) ->
            reroutes.add(new Reroute(groupId, hashRanges, metadata, new HashMap<>())));
    metadata = latest;
    updateSettledMetadata();
    return changedHashesByGroup.keySet();
  }

  boolean isOutdated(int groupId) {
    return !reroutes.isEmpty()
        && reroutes.stream().anyMatch(reroute -> reroute.groupId() == groupId);
  }

  void markCurrent(int groupId) {
    reroutes.removeIf(reroute -> reroute.groupId() == groupId);
    updateSettledMetadata();
  }

  /**
   * Returns the outdated group with which {@code send} must wait, or else {@code routedGroupId}.
   */
  int selectGroup(PendingSend send, int routedGroupId) {
    for (int index = 0; index < reroutes.size(); index++) {
      Reroute reroute = reroutes.get(index);
      if (reroute.coversSend(send)) {
        if (send.getMessages().size() > 1) {
          reroute.addTransaction(send);
        }
        return reroute.groupId();
      }
    }
    return routedGroupId;
  }

  private void updateSettledMetadata() {
    settledMetadata = reroutes.isEmpty() ? metadata : null;
  }
}
