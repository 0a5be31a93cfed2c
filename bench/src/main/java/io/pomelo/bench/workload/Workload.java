package io.pomelo.bench.workload;

import io.pomelo.bench.checker.BodyKind;
import io.pomelo.bench.checker.MessageBody;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Units;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A validated workload. Rates, queue counts and caller counts are per broker group.
 *
 * @param rate application messages per second
 * @param duration the measured period, which follows {@code warmUp}
 * @param callerCount the number of synchronous calls that may be in progress at once
 * @param evictionLeadTime how long before a burst or a replay the page cache is evicted, if at all
 * @param faults used only by a chaos run
 */
public record Workload(
    String name,
    long rate,
    RateProfile rateProfile,
    Duration warmUp,
    Duration duration,
    long seed,
    List<TopicSet> topicSets,
    BodySize bodySize,
    BodyKind bodyKind,
    int clientCount,
    int callerCount,
    Duration sendTimeout,
    TransactionMix transactionMix,
    List<Flow> flows,
    List<ConsumerGroupSpec> consumerGroups,
    @Nullable TimerPreload timerPreload,
    @Nullable ProducerRestart producerRestart,
    @Nullable Duration evictionLeadTime,
    FaultSchedule faults,
    Thresholds thresholds) {
  public static final long MAX_RATE = 100_000_000;
  public static final int MAX_QUEUE_COUNT = 1_000_000;
  public static final int MAX_CLIENT_COUNT = 10_000;
  public static final int MAX_CALLER_COUNT = 1_000_000;
  public static final int MAX_MEMBER_COUNT = 1_000;

  /** Topics that are configured alike, among which messages follow a Zipf distribution. */
  public record TopicSet(
      String name, int topicCount, int queueCount, double skew, @Nullable Duration retention) {}

  /** A lognormal distribution; {@code sigma} is its shape, and 0 gives a fixed size. */
  public record BodySize(int meanBytes, double sigma) {
    /** Returns {@code byteCount}, or throws if no checked message can have that size. */
    public static int checkSize(long byteCount) {
      if (byteCount < MessageBody.MIN_SIZE || byteCount > Limits.MAX_BODY_BYTES) {
        throw new IllegalArgumentException(
            "body size "
                + Units.formatSize(byteCount)
                + " must be from "
                + Units.formatSize(MessageBody.MIN_SIZE)
                + " to "
                + Units.formatSize(Limits.MAX_BODY_BYTES));
      }
      return (int) byteCount;
    }
  }

  /**
   * How transactions end. The two probabilities are independent.
   *
   * @param unreportedProbability the chance that only the ledger learns the decision
   * @param ledgerTime the local transaction's duration, in addition to the ledger's sync
   */
  public record TransactionMix(
      double commitProbability, double unreportedProbability, Duration ledgerTime) {}

  /**
   * An ordered consumer group that subscribes to all topics.
   *
   * @param orderHandlerTime the time spent on each order-keyed message, after {@code handlerTime}
   * @param failureRate the fraction of handler calls that throw
   */
  public record ConsumerGroupSpec(
      String name,
      int memberCount,
      Duration handlerTime,
      Duration orderHandlerTime,
      double failureRate,
      List<OfflinePeriod> offlinePeriods) {
    public ConsumerGroupSpec withNameAndMemberCount(String newName, int newMemberCount) {
      return new ConsumerGroupSpec(
          newName, newMemberCount, handlerTime, orderHandlerTime, failureRate, offlinePeriods);
    }
  }

  /** A period without any member; {@code start} counts from the end of the warm-up. */
  public record OfflinePeriod(Duration start, Duration duration) {}

  /**
   * The limits of a run. The three percentiles apply to every window.
   *
   * @param burstLateness the limit for every timer of the burst
   * @param resolutionTime from the return of the killed producers until no transaction of theirs is
   *     open
   */
  public record Thresholds(
      Duration sendAckP99,
      Duration sendAckP999,
      Duration deliveryP99,
      Scope scope,
      Duration burstLateness,
      Duration resolutionTime) {
    /** The messages whose percentiles count. */
    public enum Scope {
      ALL,
      /** Plain sends, which wait for no timer or transaction. */
      EVENTS
    }
  }
}
