package io.pomelo.simulation.workload;

import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.simulation.kernel.Kernel;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Creates the checked topics, and then keeps creating, filling and deleting temporary ones. */
final class TopicAdministrator {
  private static final int TEMPORARY_QUEUE_COUNT = 3;
  private static final long MAX_STEP_DELAY_NANOS = 1_500 * Kernel.MILLISECOND;

  private final Kernel kernel;
  private final BooleanSupplier isActive;

  /** Whether each topic exists. A topic is absent while its last change has no known outcome. */
  private final Map<String, Boolean> existenceByTopic = new HashMap<>();

  private @Nullable SimulatedClient adminProcess;
  private long backlogQuotaBytes;
  private int temporaryTopicCount;

  TopicAdministrator(Kernel kernel, BooleanSupplier isActive) {
    this.kernel = kernel;
    this.isActive = isActive;
  }

  /**
   * Creates {@code topics}, which must succeed since no fault has begun, and starts the temporary
   * ones.
   */
  void createTopics(
      SimulatedClient process, List<String> topics, int queueCount, Duration retention) {
    adminProcess = process;
    for (String topic : topics) {
      process.handleResult(
          process
              .getClient()
              .newAdminClient()
              .createTopicAsync(topic, queueCount, TopicSettings.NONE.withRetention(retention)),
          _ -> existenceByTopic.put(topic, true),
          process::reportUnexpected);
    }
    Producer producer =
        process.getClient().newProducer(ProducerOptions.DEFAULT.withBlockWhenFull(false));
    scheduleCreation(process, producer);
  }

  /**
   * Sets the topic's quota, or removes it if {@code byteCount} is 0. Repeats the latest value after
   * a failure.
   */
  void setBacklogQuota(String topic, long byteCount) {
    backlogQuotaBytes = byteCount;
    SimulatedClient process = Objects.requireNonNull(adminProcess);
    process.scheduleStep(
        0,
        () ->
            process.handleResult(
                process
                    .getClient()
                    .newAdminClient()
                    .alterTopicAsync(
                        topic, TopicSettings.NONE.withBacklogQuotaBytes(backlogQuotaBytes)),
                _ -> {},
                _ -> setBacklogQuota(topic, backlogQuotaBytes)));
  }

  boolean hasTopic(String topic) {
    return existenceByTopic.getOrDefault(topic, false);
  }

  boolean matchesMetadata(ClusterMetadata metadata) {
    return existenceByTopic.keySet().stream()
        .allMatch(topic -> hasTopic(topic) == (metadata.findTopic(topic) != null));
  }

  private void scheduleCreation(SimulatedClient process, Producer producer) {
    String topic = "temporary-" + temporaryTopicCount++;
    scheduleStep(
        process,
        () ->
            process.handleResult(
                process
                    .getClient()
                    .newAdminClient()
                    .createTopicAsync(
                        topic,
                        TEMPORARY_QUEUE_COUNT,
                        TopicSettings.NONE.withRetention(Duration.ofSeconds(1))),
                _ -> {
                  existenceByTopic.put(topic, true);
                  process.scheduleStep(0, () -> fillTopic(process, producer, topic));
                  scheduleCreation(process, producer);
                },
                _ -> scheduleCreation(process, producer)));
  }

  /** One message is still a pending timer when most topics are deleted. */
  private void fillTopic(SimulatedClient process, Producer producer, String topic) {
    for (Duration delay : List.of(Duration.ZERO, Duration.ofSeconds(1))) {
      Message.Builder message = Message.builder(topic).body(topic);
      if (delay.isPositive()) {
        message.deliverAt(Instant.ofEpochMilli(kernel.getWallTimeMs()).plus(delay));
      }
      process.handleResult(producer.sendAsync(message.build()), _ -> {}, _ -> {});
    }
    if (kernel.getRandom().nextBoolean(0.8)) {
      scheduleStep(
          process,
          () -> {
            existenceByTopic.remove(topic);
            process.handleResult(
                process.getClient().newAdminClient().deleteTopicAsync(topic),
                _ -> existenceByTopic.put(topic, false),
                _ -> {});
          });
    }
  }

  private void scheduleStep(SimulatedClient process, Runnable step) {
    process.scheduleStep(
        kernel.getRandom().nextLong(MAX_STEP_DELAY_NANOS),
        () -> {
          if (isActive.getAsBoolean()) {
            step.run();
          }
        });
  }
}
