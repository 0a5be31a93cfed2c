package io.pomelo.simulation.selfassignment;

import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.network.Host;
import io.pomelo.simulation.workload.SimulatedClient;
import io.pomelo.simulation.workload.SimulatedWorkload;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs a {@link QueueContest} on each queue of a topic of its own, which it deletes at the end. */
public final class SelfAssignedConsumers {
  private static final String TOPIC = "self-assigned";
  private static final int MESSAGES_PER_QUEUE = 50;
  private static final long START_TIMEOUT_NANOS = 20 * Kernel.SECOND;

  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final List<QueueContest> contests = new ArrayList<>();
  private @Nullable SimulatedClient adminProcess;
  private List<QueueMetadata> queues = List.of();
  private int storedCount;
  private boolean isDeleted;

  public SelfAssignedConsumers(Kernel kernel, SimulatedCluster cluster) {
    this.kernel = kernel;
    this.cluster = cluster;
  }

  /** Creates and fills the topic, which must succeed since no fault has begun. */
  public void startContests(SimulatedWorkload workload) {
    workload.addClient(TOPIC + "-admin", this::createTopic);
    kernel.runUntil(
        "the self-assigned topic is filled",
        START_TIMEOUT_NANOS,
        () -> !queues.isEmpty() && storedCount == queues.size() * MESSAGES_PER_QUEUE);
    Host host = new Host(kernel, TOPIC, cluster.getSettings().maxNetworkLatencyNanos());
    EventLoop eventLoop =
        new EventLoop(
            new SimulatedProcess(
                kernel, TOPIC, failure -> kernel.failRun("a holder failed: " + failure, failure)),
            () -> {});
    for (QueueMetadata queue : queues) {
      contests.add(
          new QueueContest(
              kernel,
              host,
              eventLoop,
              cluster.getBrokerGroups().get(queue.groupId()),
              queue,
              MESSAGES_PER_QUEUE));
      contests.getLast().scheduleStep();
    }
  }

  /**
   * Checks that every lock becomes available within {@code timeoutNanos}, and deletes the topic.
   */
  public void endContests(long timeoutNanos) {
    contests.forEach(QueueContest::endContest);
    kernel.runUntil(
        "a new holder has locked each queue",
        timeoutNanos,
        () -> contests.stream().allMatch(QueueContest::isFinished));
    deleteTopic(Objects.requireNonNull(adminProcess));
    kernel.runUntil("the self-assigned topic is deleted", timeoutNanos, () -> isDeleted);
  }

  private void createTopic(SimulatedClient process) {
    adminProcess = process;
    process.handleResult(
        process
            .getClient()
            .newAdminClient()
            .createTopicAsync(TOPIC, 2 * cluster.getSettings().groupCount(), TopicSettings.NONE),
        topic -> process.scheduleStep(0, () -> fillTopic(process, topic)),
        process::reportUnexpected);
  }

  private void fillTopic(SimulatedClient process, TopicMetadata topic) {
    queues = topic.listQueues();
    Producer producer =
        process.getClient().newProducer(ProducerOptions.DEFAULT.withBlockWhenFull(false));
    for (QueueMetadata queue : queues) {
      Message message = Message.builder(TOPIC).queue(queue).build();
      for (int i = 0; i < MESSAGES_PER_QUEUE; i++) {
        process.handleResult(
            producer.sendAsync(message), _ -> storedCount++, process::reportUnexpected);
      }
    }
  }

  private void deleteTopic(SimulatedClient process) {
    process.scheduleStep(
        0,
        () ->
            process.handleResult(
                process.getClient().newAdminClient().deleteTopicAsync(TOPIC),
                _ -> isDeleted = true,
                failure -> {
                  isDeleted = failure.getErrorCode() == ErrorCode.TOPIC_NOT_FOUND;
                  if (!isDeleted) {
                    deleteTopic(process);
                  }
                }));
  }
}
