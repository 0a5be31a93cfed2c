package io.pomelo.controller.placement;

import io.pomelo.protocol.growth.GroupLoad;
import io.pomelo.protocol.growth.GroupLoad.KeyLoad;
import io.pomelo.protocol.growth.GroupLoad.StoredShare;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides a total load of 1 among the hashes of the co-located topics and the queues of the others.
 *
 * <p>Traffic counts by messages and by bytes equally. Without enough traffic to measure, all hashes
 * are equally loaded. As the fullest disk fills beyond half, disk use takes up to half the weight.
 */
final class LoadModel {
  /** For each group. With fewer, the sampling error would approach the planner's tolerance. */
  private static final int MIN_SAMPLE_COUNT = 400;

  /** Spreads the keys that the samples have missed, and future ones. */
  private static final double MIN_UNIFORM_WEIGHT = 0.04;

  private static final double DISK_THRESHOLD = 0.5;
  private static final double MAX_DISK_WEIGHT = 0.5;
  private static final double DISK_WEIGHT_SLOPE = 2;

  /** The queues that a topic which is not co-located has in one shard. */
  record TopicPart(int topicId, int shardId) {}

  private final Map<TopicPart, Double> loadsByPart = new HashMap<>();

  /** The load of each hash, beside its samples, by the group that owns it. */
  private final Map<Integer, Double> densitiesByGroupId = new HashMap<>();

  /** The sum of the sampled load up to and including each hash. */
  private final NavigableMap<Long, Double> cumulativeLoads = new TreeMap<>();

  LoadModel(
      ClusterMetadata metadata, IntPredicate isColocated, Map<Integer, GroupLoad> loadsByGroupId) {
    Collection<GroupLoad> loads = loadsByGroupId.values();
    double messageRate =
        loads.stream().mapToDouble(load -> sumRates(load, KeyLoad::messageCount)).sum();
    double byteRate = loads.stream().mapToDouble(load -> sumRates(load, KeyLoad::byteCount)).sum();
    boolean hasTraffic =
        byteRate > 0
            && loads.stream().mapToLong(GroupLoad::sampleCount).sum()
                >= (long) MIN_SAMPLE_COUNT * loads.size();
    double diskBytes = loads.stream().mapToDouble(GroupLoad::diskUsedBytes).sum();
    double fullestDisk =
        loads.stream()
            .mapToDouble(
                load -> (double) load.diskUsedBytes() / Math.max(1, load.diskCapacityBytes()))
            .max()
            .orElse(0);
    double diskWeight =
        Math.clamp((fullestDisk - DISK_THRESHOLD) * DISK_WEIGHT_SLOPE, 0, MAX_DISK_WEIGHT);
    double trafficWeight = hasTraffic ? (1 - diskWeight) * (1 - MIN_UNIFORM_WEIGHT) : 0;
    double uniformDensity = (1 - diskWeight - trafficWeight) / HashRange.ALL.getWidth();
    Map<Integer, TopicMetadata> topicsById =
        metadata.streamTopics().collect(Collectors.toMap(TopicMetadata::topicId, topic -> topic));
    for (GroupMetadata group : metadata.getGroups()) {
      GroupLoad load =
          loadsByGroupId.getOrDefault(
              group.groupId(), new GroupLoad(1, 0, 0, 0, List.of(), List.of()));
      double diskLoad = diskWeight == 0 ? 0 : diskWeight * load.diskUsedBytes() / diskBytes;
      long storedBytes = load.storedShares().stream().mapToLong(StoredShare::byteCount).sum();
      double loadPerByte = diskLoad / Math.max(1, Math.max(storedBytes, load.diskUsedBytes()));
      for (StoredShare share : load.storedShares()) {
        addLoad(
            topicsById.get(share.topicId()),
            isColocated,
            share.routingHash(),
            loadPerByte * share.byteCount());
      }
      // The rest, such as timers, is attributed to the group's hashes.
      long width =
          metadata.getShards().listColocatedShards().stream()
              .filter(shard -> shard.groupId() == group.groupId())
              .mapToLong(shard -> shard.hashRange().getWidth())
              .sum();
      densitiesByGroupId.put(
          group.groupId(),
          uniformDensity + (diskLoad - loadPerByte * storedBytes) / Math.max(1, width));
      for (KeyLoad key : hasTraffic ? load.keys() : List.<KeyLoad>of()) {
        double keyByteRate = load.computeRate(key.byteCount());
        double keyLoad =
            trafficWeight
                / 2
                * (load.computeRate(key.messageCount()) / messageRate + keyByteRate / byteRate);
        addLoad(topicsById.get(key.topicId()), isColocated, key.routingHash(), keyLoad);
      }
    }
    double sum = 0;
    for (Map.Entry<Long, Double> entry : cumulativeLoads.entrySet()) {
      sum += entry.getValue();
      entry.setValue(sum);
    }
  }

  /** Returns the load of the co-located topics in hashes that group {@code groupId} owns. */
  double getLoad(int groupId, HashRange hashes) {
    return getLoadBelow(hashes.end())
        - getLoadBelow(hashes.start())
        + densitiesByGroupId.getOrDefault(groupId, 0.0) * hashes.getWidth();
  }

  double getLoad(TopicPart part) {
    return loadsByPart.getOrDefault(part, 0.0);
  }

  private void addLoad(
      @Nullable TopicMetadata topic, IntPredicate isColocated, long routingHash, double load) {
    if (topic != null && isColocated.test(topic.topicId())) {
      cumulativeLoads.merge(routingHash, load, Double::sum);
    } else if (topic != null) {
      int shardId = topic.routeKey(routingHash << Integer.SIZE).shardId();
      loadsByPart.merge(new TopicPart(topic.topicId(), shardId), load, Double::sum);
    }
  }

  private double getLoadBelow(long routingHash) {
    Map.Entry<Long, Double> entry = cumulativeLoads.lowerEntry(routingHash);
    return entry == null ? 0 : entry.getValue();
  }

  private static double sumRates(GroupLoad load, ToLongFunction<KeyLoad> counter) {
    return load.computeRate(load.keys().stream().mapToLong(counter).sum());
  }
}
