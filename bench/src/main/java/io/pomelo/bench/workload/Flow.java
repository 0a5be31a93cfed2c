package io.pomelo.bench.workload;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of steps that is executed once for each arriving order or SKU update, on one key.
 *
 * @param share this flow's fraction of all messages, from 0 to 1
 * @param topicSetIndex an index into {@link Workload#topicSets}
 * @param skuKeys the shared keys to draw from, or null for a new order id in each execution
 */
public record Flow(
    double share, Mode mode, int topicSetIndex, @Nullable SkuKeys skuKeys, List<Step> steps) {

  /** How the steps of one execution are sent. */
  public enum Mode {
    /** Each step is a blocking call on any client, made after the previous step has returned. */
    SYNCHRONOUS,
    /** All steps use one client, and none waits for an acknowledgement. */
    PIPELINED
  }

  /** Keys that all producers share, with Zipf exponent {@code skew}. */
  public record SkuKeys(int count, double skew) {}

  public enum StepType {
    EVENT,
    DELAYED,
    /** One immediate message, and also a delayed one if the step has a delay. */
    TRANSACTION,
    /** Cancels the execution's latest timer. */
    CANCEL
  }

  /**
   * One operation.
   *
   * @param gap the time from the previous step's scheduled time to this one's
   * @param delay zero if the step has no delayed message
   */
  public record Step(StepType type, Duration gap, Duration delay, int delayTopicSetIndex) {
    public boolean hasImmediateMessage() {
      return type == StepType.EVENT || type == StepType.TRANSACTION;
    }

    public boolean hasDelayedMessage() {
      return !delay.isZero();
    }

    public int getMessageCount() {
      return (hasImmediateMessage() ? 1 : 0) + (hasDelayedMessage() ? 1 : 0);
    }
  }

  public boolean hasCancellation() {
    return steps.stream().anyMatch(step -> step.type() == StepType.CANCEL);
  }

  public boolean hasTransaction() {
    return steps.stream().anyMatch(step -> step.type() == StepType.TRANSACTION);
  }

  /** Returns the number of messages in one execution. */
  public int getMessageCount() {
    return steps.stream().mapToInt(Step::getMessageCount).sum();
  }

  /** A transaction blocks its caller three times: to prepare, in the ledger, and to decide. */
  public double computeCallsPerMessage() {
    int callCount =
        steps.stream().mapToInt(step -> step.type() == StepType.TRANSACTION ? 3 : 1).sum();
    return (double) callCount / getMessageCount();
  }
}
