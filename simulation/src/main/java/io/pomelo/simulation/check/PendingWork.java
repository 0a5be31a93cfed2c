package io.pomelo.simulation.check;

import io.pomelo.broker.Broker;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;

/** Lists what a broker still has to decide, fire or deliver. */
public final class PendingWork {
  private PendingWork() {}

  public static List<String> listItems(Broker broker) {
    List<String> items = new ArrayList<>();
    QueueTable queues = broker.getQueues();
    if (broker.getTransactions().getOpenCount() != 0) {
      items.add(broker.getTransactions().getOpenCount() + " open transactions");
    }
    if (queues.getSeals().hasInheritances()) {
      items.add("subscriptions to inherit");
    }
    if (broker.getTimers().getPendingCount() != 0) {
      items.add(broker.getTimers().getPendingCount() + " pending timers");
    }
    for (int row = 0; row < queues.getRowLimit(); row++) {
      int queueId = queues.getQueueId(row);
      long offset = broker.getConsumers().getLowestUnacknowledgedOffset(queueId);
      if (offset != QueueDescription.NO_SUBSCRIPTION
          && offset != queues.getIndexStore().getEndOffset(queueId)) {
        TopicMetadata topic = queues.findTopic(queueId);
        items.add(
            "offsets %d to %d of queue %d (%s)"
                .formatted(
                    offset,
                    queues.getIndexStore().getEndOffset(queueId),
                    queueId,
                    topic == null ? "deleted" : topic.name()));
      }
    }
    return items;
  }

  /** Returns one line for each running node. */
  public static String describeCluster(SimulatedCluster cluster) {
    StringBuilder text = new StringBuilder();
    for (Machine machine : cluster.listMachinesInService()) {
      machine
          .findReplicas()
          .ifPresent(
              replicas ->
                  text.append(
                      "\n  "
                          + machine
                          + " waits for "
                          + listItems(replicas.getBrokerReplica().getStateMachine())));
    }
    return text.toString();
  }
}
