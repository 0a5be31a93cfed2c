package io.pomelo.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.broker.Broker;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Fails the run if a keyed message is acknowledged before a successful handler call for it has
 * returned. The other checks count a delivery when its call starts.
 */
final class AcknowledgementChecker {
  /** A key keeps its offsets in splits and moves, although its queue changes. */
  private record DeliveryId(String consumerGroup, String topic, String key, long offset) {}

  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final Set<DeliveryId> completedIds = new HashSet<>();
  private final Set<DeliveryId> incompleteIds = new LinkedHashSet<>();

  AcknowledgementChecker(Kernel kernel, SimulatedCluster cluster) {
    this.kernel = kernel;
    this.cluster = cluster;
  }

  /** Runs {@code handlerCall}, which may sleep, and never returns if its process ends. */
  void runCall(
      String consumerGroup, ReceivedMessage message, boolean isSuccessful, Runnable handlerCall) {
    DeliveryId id =
        new DeliveryId(consumerGroup, message.getTopic(), message.getKey(), message.getOffset());
    if (!id.key().isEmpty() && !completedIds.contains(id)) {
      incompleteIds.add(id);
    }
    long startNanos = kernel.getTimeNanos();
    handlerCall.run();
    if (kernel.getTimeNanos() > startNanos && incompleteIds.contains(id)) {
      cluster.listMachinesInService().forEach(machine -> checkUnacknowledged(machine, id));
    }
    if (isSuccessful && incompleteIds.remove(id)) {
      completedIds.add(id);
    }
  }

  /** All queues must have been consumed. */
  void checkCompleteHistory() {
    if (!incompleteIds.isEmpty()) {
      kernel.failRun(
          "P1: no successful handler call has returned for " + incompleteIds.iterator().next());
    }
  }

  private void checkUnacknowledged(Machine machine, DeliveryId id) {
    if (machine
        .findReplicas()
        .map(replicas -> replicas.getBrokerReplica().getStateMachine())
        .filter(broker -> isAcknowledged(broker, machine.getConfig().groupId(), id))
        .isPresent()) {
      kernel.failRun(
          "P1: %s has an acknowledgement of %s before a successful handler call has returned"
              .formatted(machine, id));
    }
  }

  private static boolean isAcknowledged(Broker broker, int groupId, DeliveryId id) {
    TopicMetadata topic = broker.getMetadata().findTopic(id.topic());
    if (topic == null) {
      return false;
    }
    long keyHash = KeyHash.hashKey(id.key().getBytes(UTF_8));
    QueueRange range = topic.routeKey(keyHash);
    QueueProgress progress =
        range.groupId() == groupId
            ? broker
                .getConsumers()
                .getState()
                .findProgress(id.consumerGroup(), range.getQueueId(keyHash))
            : null;
    return progress != null && progress.containsOffset(id.offset());
  }
}
