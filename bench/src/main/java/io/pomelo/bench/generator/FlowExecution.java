package io.pomelo.bench.generator;

import io.pomelo.bench.checker.KeyHistory;
import io.pomelo.bench.checker.TrackedMessage;
import io.pomelo.bench.driver.DriverProducer.PendingTimer;
import io.pomelo.bench.workload.Flow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One order or SKU update on its way through the steps of its flow. */
final class FlowExecution {
  private static final CompletableFuture<Boolean> NO_PREVIOUS_STEP =
      CompletableFuture.completedFuture(true);

  /** A timer that a later step may cancel. */
  record CancellableTimer(TrackedMessage message, PendingTimer timer) {}

  final Flow flow;
  final KeyHistory key;
  private final KeySpace keySpace;
  private final long keyNumber;
  volatile boolean anySendFailed;

  // Owned by the pacer, and by the callers on its carrier.
  int nextStepIndex;
  long nextStepNanos;
  CompletableFuture<Boolean> previousStep = NO_PREVIOUS_STEP;
  int pipelinedExecutorIndex = -1;

  // Owned by the running step; each step starts after the previous one has ended.
  final SplittableRandom random;

  @Nullable CancellableTimer latestTimer;
  List<String> unreportedTransactionIds = List.of();
  private Map<Integer, KeyHistory> otherKeysByTopicSet = Map.of();

  FlowExecution(
      Flow flow, KeySpace keySpace, long executionId, long startNanos, SplittableRandom random) {
    this.flow = flow;
    this.keySpace = keySpace;
    this.random = random;
    this.keyNumber = keySpace.drawKeyNumber(executionId, random);
    this.key = keySpace.drawKeyHistory(keyNumber, flow.topicSetIndex(), random);
    this.nextStepNanos = startNanos;
  }

  /** Lets the next step start. An idle execution retains no future. */
  @SuppressWarnings("ReferenceEquality")
  void finishStep(CompletableFuture<Boolean> step, boolean acknowledged) {
    if (step == previousStep) {
      previousStep = NO_PREVIOUS_STEP;
    }
    step.complete(acknowledged);
  }

  /** Returns this execution's key in the topic that it uses in the given set. */
  KeyHistory getKey(int topicSetIndex) {
    if (topicSetIndex == flow.topicSetIndex()) {
      return key;
    }
    if (otherKeysByTopicSet.isEmpty()) {
      otherKeysByTopicSet = new HashMap<>();
    }
    return otherKeysByTopicSet.computeIfAbsent(
        topicSetIndex, index -> keySpace.drawKeyHistory(keyNumber, index, random));
  }
}
