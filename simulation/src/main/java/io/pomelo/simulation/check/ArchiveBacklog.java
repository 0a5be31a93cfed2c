package io.pomelo.simulation.check;

import io.pomelo.broker.Broker;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * P4 bounds the delivery only for a consumer that keeps up. While one reads an outage's backlog
 * from the object store, this class applies the bound to the firing instead.
 */
public final class ArchiveBacklog {
  private static final long MAX_LATENESS_NANOS = 5 * Kernel.SECOND;

  private record BucketId(int groupId, long startMs) {}

  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final List<String> consumerGroups;
  private final Map<BucketId, Long> firstSeenNanosByBucket = new HashMap<>();

  public ArchiveBacklog(Kernel kernel, SimulatedCluster cluster, List<String> consumerGroups) {
    this.kernel = kernel;
    this.cluster = cluster;
    this.consumerGroups = consumerGroups;
  }

  /** Returns whether a consumer group's lowest unacknowledged message of a queue is archived. */
  public boolean hasBacklog() {
    return listLeaders().stream().anyMatch(leader -> hasBacklog(getBroker(leader)));
  }

  /** Fails the run if consecutive calls have found one due bucket unfired for more than 5 s. */
  public void checkFiring() {
    Map<BucketId, Long> previousNanosByBucket = Map.copyOf(firstSeenNanosByBucket);
    resetFiringCheck();
    for (Machine leader : listLeaders()) {
      for (TimerCount bucket :
          getBroker(leader).getTimers().countTimers(0, kernel.getWallTimeMs(), Integer.MAX_VALUE)) {
        BucketId id = new BucketId(leader.getConfig().groupId(), bucket.startMs());
        long firstSeenNanos = previousNanosByBucket.getOrDefault(id, kernel.getTimeNanos());
        firstSeenNanosByBucket.put(id, firstSeenNanos);
        if (kernel.getTimeNanos() - firstSeenNanos > MAX_LATENESS_NANOS) {
          kernel.failRun("P4: " + leader + " has not fired " + bucket + " within 5 s");
        }
      }
    }
  }

  public void resetFiringCheck() {
    firstSeenNanosByBucket.clear();
  }

  private boolean hasBacklog(Broker broker) {
    QueueIndexStore store = broker.getQueues().getIndexStore();
    for (int queueId : broker.getQueues().streamQueueIds().toArray()) {
      for (String consumerGroup : consumerGroups) {
        long offset = broker.getConsumers().getState().getWatermark(consumerGroup, queueId);
        if (offset != QueueDescription.NO_SUBSCRIPTION
            && store.isRemote(queueId, offset)
            && !store.getLayout(queueId).isRemote(offset)) {
          return true;
        }
      }
    }
    return false;
  }

  private List<Machine> listLeaders() {
    return cluster.getBrokerGroups().stream()
        .flatMap(group -> group.findLeader().stream())
        .toList();
  }

  private static Broker getBroker(Machine leader) {
    return leader.findReplicas().orElseThrow().getBrokerReplica().getStateMachine();
  }
}
