package io.pomelo.simulation.administration;

import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.workload.SimulatedClient;
import io.pomelo.simulation.workload.SimulatedWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Creates, leaves and deletes subscriptions during the faults, on a topic whose messages expire
 * within a second. Each must receive every message that was sent after its first start returned.
 */
public final class SubscriptionWorkload {
  private static final String TOPIC = "notices";
  private static final int SUBSCRIBER_COUNT = 3;
  private static final int KEY_COUNT = 16;
  private static final int NOT_SUBSCRIBED = Integer.MAX_VALUE;
  private static final long RETRY_DELAY_NANOS = 100 * Kernel.MILLISECOND;
  private static final long CREATION_TIMEOUT_NANOS = 20 * Kernel.SECOND;

  private final Kernel kernel;
  private final SeededRandom random;
  private final SimulatedWorkload workload;
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final BitSet acknowledgedNumbers = new BitSet();
  private int nextNumber;

  /** Returns once the topic exists. No fault may have begun. */
  public SubscriptionWorkload(Kernel kernel, SimulatedWorkload workload, int queueCount) {
    this.kernel = kernel;
    this.workload = workload;
    random = kernel.getRandom();
    SimulatedClient process = workload.startProcess(TOPIC);
    TopicSettings settings =
        TopicSettings.NONE.withRetention(Duration.ofMillis(random.nextLogUniform(100, 1000)));
    process.handleResult(
        process.getClient().newAdminClient().createTopicAsync(TOPIC, queueCount, settings),
        _ ->
            scheduleSend(
                process,
                process.getClient().newProducer(ProducerOptions.DEFAULT.withBlockWhenFull(false))),
        process::reportUnexpected);
    kernel.runUntil("topic " + TOPIC + " exists", CREATION_TIMEOUT_NANOS, () -> nextNumber > 0);
    for (int index = 0; index < SUBSCRIBER_COUNT; index++) {
      subscribers.add(new Subscriber("subscriber-" + index));
      subscribers.getLast().scheduleStart(20 * Kernel.SECOND);
    }
  }

  /** Returns whether each subscriber has made its last start, which follows the last send. */
  public boolean isFinished() {
    return subscribers.stream().allMatch(subscriber -> subscriber.isFinished);
  }

  /** Fails the run if a message is missing. All queues must have been consumed. */
  public void checkCompleteHistory() {
    for (Subscriber subscriber : subscribers) {
      acknowledgedNumbers.stream()
          .filter(number -> number >= subscriber.firstRequiredNumber)
          .filter(number -> !subscriber.receivedNumbers.get(number))
          .findFirst()
          .ifPresent(
              number ->
                  kernel.failRun(
                      "P1: %s started before notice %d, but never received notice %d"
                          .formatted(subscriber.name, subscriber.firstRequiredNumber, number)));
    }
  }

  private void scheduleSend(SimulatedClient process, Producer producer) {
    process.scheduleStep(
        random.nextLong(100 * Kernel.MILLISECOND),
        () -> {
          if (workload.isSending()) {
            int number = nextNumber++;
            process.handleResult(
                producer.sendAsync(
                    Message.builder(TOPIC)
                        .key("key-" + random.nextInt(KEY_COUNT))
                        .body(Integer.toString(number))
                        .build()),
                _ -> acknowledgedNumbers.set(number),
                _ -> {});
            scheduleSend(process, producer);
          }
        });
  }

  private final class Subscriber {
    private final String name;
    private final SimulatedClient process;
    private final BitSet receivedNumbers = new BitSet();
    private int firstRequiredNumber = NOT_SUBSCRIBED;
    private boolean isFinished;

    Subscriber(String name) {
      this.name = name;
      process = workload.startProcess(name);
    }

    void scheduleStart(long maxDelayNanos) {
      process.scheduleStep(random.nextLong(maxDelayNanos), this::startConsumer);
    }

    private void startConsumer() {
      ConsumerBuilder builder = process.getClient().newConsumer(name).topics(TOPIC).ordered();
      process.handleResult(
          (random.nextBoolean(0.7) ? builder.startAtLatest() : builder)
              .startAsync(
                  message -> receivedNumbers.set(Integer.parseInt(message.getBodyAsString()))),
          consumer -> {
            if (firstRequiredNumber == NOT_SUBSCRIBED) {
              firstRequiredNumber = nextNumber;
              kernel.getTrace().recordEvent(name, "subscribed before notice " + nextNumber);
            }
            isFinished = !workload.isSending();
            if (!isFinished) {
              process.scheduleStep(
                  random.nextLogUniform(1, 2 * Kernel.SECOND), () -> closeConsumer(consumer));
            }
          },
          _ -> scheduleStart(RETRY_DELAY_NANOS));
    }

    private void closeConsumer(Consumer consumer) {
      Runnable nextStep =
          random.nextBoolean(0.3)
              ? () -> process.scheduleStep(0, this::deleteSubscription)
              : () -> scheduleStart(15 * Kernel.SECOND);
      process.handleResult(consumer.closeAsync(), _ -> nextStep.run(), _ -> nextStep.run());
    }

    /** A failed deletion may still take effect, so no start follows before one has succeeded. */
    private void deleteSubscription() {
      firstRequiredNumber = NOT_SUBSCRIBED;
      process.handleResult(
          process
              .getClient()
              .newAdminClient()
              .getConsumerGroups()
              .deleteSubscriptionAsync(name, TOPIC),
          _ -> scheduleStart(3 * Kernel.SECOND),
          failure -> {
            if (failure.getErrorCode() == ErrorCode.SUBSCRIPTION_NOT_FOUND) {
              scheduleStart(3 * Kernel.SECOND);
            } else {
              process.scheduleStep(RETRY_DELAY_NANOS, this::deleteSubscription);
            }
          });
    }
  }
}
