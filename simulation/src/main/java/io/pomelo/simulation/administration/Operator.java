package io.pomelo.simulation.administration;

import io.pomelo.client.AdminClient;
import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Alters and recreates topics, resets a subscription and handles dead letters, one operation at a
 * time.
 */
final class Operator {
  private static final String GROUP = MessageHistory.DURABLE_TOPIC;
  private static final int MAX_DEAD_LETTERS = 1000;

  /** Far exceeds a clock step, so that only a skip of all clocks lets a message reach this age. */
  private static final Duration MIN_RETENTION = Duration.ofDays(100);

  /** A drawn retention above this is replaced by {@link #MIN_RETENTION}. */
  private static final Duration LONG_RETENTION = Duration.ofMinutes(30);

  private final Kernel kernel;
  private final SeededRandom random;
  private final MessageHistory history;
  private final SimulatedClient process;
  private final AdminClient admin;
  private final AdministeredConsumer consumer;
  private final BooleanSupplier isActive;
  private final int queueCount;
  private boolean hasAddedDeadLetter;
  private boolean mayHaveMinRetention;
  private boolean isFinished;

  /** After a failed call, its operation may still start or run in the controller. */
  private boolean mayHavePendingOperation;

  Operator(
      Kernel kernel,
      MessageHistory history,
      SimulatedClient process,
      AdministeredConsumer consumer,
      BooleanSupplier isActive,
      int queueCount) {
    this.kernel = kernel;
    this.history = history;
    this.process = process;
    this.consumer = consumer;
    this.isActive = isActive;
    this.queueCount = queueCount;
    random = kernel.getRandom();
    admin = process.getClient().newAdminClient();
  }

  /** Returns whether the operations have ended, and every dead letter is resolved. */
  boolean isFinished() {
    return isFinished;
  }

  void scheduleOperation() {
    process.scheduleStep(random.nextLong(600 * Kernel.MILLISECOND), this::startOperation);
  }

  private void startOperation() {
    if (mayHavePendingOperation) {
      awaitPendingOperation();
      return;
    }
    if (!isActive.getAsBoolean()) {
      history.clearPoison();
      if (mayHaveMinRetention) {
        removeMinRetention();
      } else {
        resolveDeadLetters();
      }
      return;
    }
    switch (random.nextInt(8)) {
      case 0, 1 -> alterTopic(MessageHistory.DURABLE_TOPIC, drawDurableSettings());
      case 2 -> alterTopic(MessageHistory.DISPOSABLE_TOPIC, drawLossySettings());
      case 3 ->
          attemptCall(
              admin.deleteTopicAsync(MessageHistory.DISPOSABLE_TOPIC),
              _ -> recreateTopic(),
              _ -> recreateTopic());
      case 4 -> resetSubscription();
      case 5 -> resolveDeadLetters();
      default -> addDeadLetter();
    }
  }

  /**
   * A reset of no queue follows the group's running operations, and supersedes its late requests.
   */
  private void awaitPendingOperation() {
    attemptCall(
        admin.describeTopicAsync(MessageHistory.DURABLE_TOPIC),
        topic ->
            attemptCall(
                admin.getConsumerGroups().applyResetAsync(new ResetPlan(GROUP, topic, List.of())),
                _ -> {
                  mayHavePendingOperation = false;
                  scheduleOperation();
                },
                failure -> {
                  mayHavePendingOperation = !awaitsUpgrade(failure);
                  scheduleOperation();
                }),
        _ -> scheduleOperation());
  }

  /** Like {@link #attemptCall}, for a call that starts an operation in the controller. */
  private <T> void attemptOperation(
      CompletableFuture<T> call, Consumer<T> onSuccess, Consumer<PomeloException> onFailure) {
    attemptCall(
        call,
        onSuccess,
        failure -> {
          mayHavePendingOperation |= !awaitsUpgrade(failure);
          onFailure.accept(failure);
        });
  }

  /** Below format version 4, no operation starts. */
  private static boolean awaitsUpgrade(PomeloException failure) {
    return String.valueOf(failure.getMessage()).contains("finish the upgrade");
  }

  private TopicSettings drawDurableSettings() {
    TopicSettings settings = drawSafeSettings();
    if (Objects.requireNonNull(settings.retention()).compareTo(LONG_RETENTION) < 0) {
      return mayHaveMinRetention ? settings.withMinRetention(Duration.ZERO) : settings;
    }
    mayHaveMinRetention = true;
    return settings.withRetention(MIN_RETENTION).withMinRetention(MIN_RETENTION);
  }

  /** The end of a run waits for messages to expire. */
  private void removeMinRetention() {
    attemptCall(
        admin.alterTopicAsync(
            MessageHistory.DURABLE_TOPIC,
            TopicSettings.NONE.withRetention(LONG_RETENTION).withMinRetention(Duration.ZERO)),
        _ -> {
          mayHaveMinRetention = false;
          scheduleOperation();
        },
        _ -> scheduleOperation());
  }

  private TopicSettings drawSafeSettings() {
    return TopicSettings.NONE
        .withRetention(Duration.ofMillis(random.nextLogUniform(100, 100_000_000)))
        .withTransactionOrder(random.chooseElement(List.of(TransactionOrder.values())))
        .withRetentionBytes(drawLimit(100_000))
        .withBacklogQuotaBytes(drawLimit(100_000));
  }

  private TopicSettings drawLossySettings() {
    return drawSafeSettings()
        .withBacklogPolicy(random.chooseElement(List.of(BacklogPolicy.values())))
        .withTransactionTimeout(Duration.ofMillis(drawLimit(5_000)));
  }

  private long drawLimit(long maxValue) {
    return random.nextBoolean() ? 0 : random.nextLogUniform(100, maxValue);
  }

  private void alterTopic(String topic, TopicSettings settings) {
    finishWith(admin.alterTopicAsync(topic, settings), RecoveryPath.TOPIC_ALTERED);
  }

  private void recreateTopic() {
    attemptCall(
        admin.createTopicAsync(MessageHistory.DISPOSABLE_TOPIC, queueCount, drawLossySettings()),
        _ -> finishOperation(RecoveryPath.TOPIC_RECREATED),
        _ -> scheduleOperation());
  }

  /** Only moves backward, so that the consumer still owes every message. */
  private void resetSubscription() {
    ResetTarget target =
        random.nextBoolean()
            ? ResetTarget.toEarliest()
            : new ResetTarget.Time(kernel.getWallTimeMs() - random.nextLong(10_000));
    attemptCall(
        admin.getConsumerGroups().planResetAsync(GROUP, MessageHistory.DURABLE_TOPIC, target),
        plan -> {
          Set<Integer> queues =
              plan.queues().stream()
                  .filter(reset -> reset.newOffset() < reset.committedOffset())
                  .map(ResetPlan.QueueReset::queue)
                  .collect(Collectors.toSet());
          attemptOperation(
              admin.getConsumerGroups().applyResetAsync(plan.selectQueues(queues)),
              _ -> finishOperation(RecoveryPath.SUBSCRIPTION_RESET),
              _ -> scheduleOperation());
        },
        _ -> scheduleOperation());
  }

  private void addDeadLetter() {
    ReceivedMessage message = consumer.takeFailingMessage();
    if (message == null) {
      scheduleOperation();
      return;
    }
    hasAddedDeadLetter = true;
    history.getEntry(message).mayBeDeadLetter = true;
    attemptOperation(
        admin.getDeadLetters().addDeadLetterAsync(GROUP, message.getMessageId()),
        _ -> {
          history.getEntry(message).isPoisonous = false;
          finishOperation(RecoveryPath.DEAD_LETTER_ADDED);
        },
        _ -> scheduleOperation());
  }

  private void resolveDeadLetters() {
    boolean isLast = !isActive.getAsBoolean();
    attemptCall(
        hasAddedDeadLetter
            ? admin.getDeadLetters().listDeadLettersAsync(GROUP, MessageQuery.ALL, MAX_DEAD_LETTERS)
            : CompletableFuture.completedFuture(List.<DeadLetter>of()),
        deadLetters -> {
          if (!deadLetters.isEmpty()) {
            resolveDeadLetter(deadLetters.getFirst(), DeadLetterAdmin.Resolution.REDELIVER);
          } else if (isLast) {
            isFinished = true;
          } else {
            scheduleOperation();
          }
        },
        _ -> scheduleOperation());
  }

  /** A letter whose original has expired can only be published again. */
  private void resolveDeadLetter(DeadLetter deadLetter, DeadLetterAdmin.Resolution resolution) {
    attemptOperation(
        admin
            .getDeadLetters()
            .resolveDeadLettersAsync(GROUP, List.of(deadLetter.copy().messageId()), resolution),
        _ -> finishOperation(RecoveryPath.DEAD_LETTER_RESOLVED),
        _ -> {
          if (resolution == DeadLetterAdmin.Resolution.REDELIVER) {
            resolveDeadLetter(deadLetter, DeadLetterAdmin.Resolution.REPUBLISH);
          } else {
            scheduleOperation();
          }
        });
  }

  private void finishWith(CompletableFuture<?> call, RecoveryPath path) {
    attemptCall(call, _ -> finishOperation(path), _ -> scheduleOperation());
  }

  private void finishOperation(RecoveryPath path) {
    kernel.getTrace().countEvent(path);
    scheduleOperation();
  }

  /** Continues on an application thread, since a callback may not call the client. */
  private <T> void attemptCall(
      CompletableFuture<T> call, Consumer<T> onSuccess, Consumer<PomeloException> onFailure) {
    process.handleResult(
        call,
        result -> process.scheduleStep(0, () -> onSuccess.accept(result)),
        failure -> {
          kernel.getTrace().recordEvent("operator", "failed: " + failure.getMessage());
          process.scheduleStep(0, () -> onFailure.accept(failure));
        });
  }
}
