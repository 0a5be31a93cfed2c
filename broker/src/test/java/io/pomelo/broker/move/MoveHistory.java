package io.pomelo.broker.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.move.MoveCluster.Delivery;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.timer.CancelTimersResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs random operations on a {@link MoveCluster}, and checks what it delivers against their
 * results.
 */
final class MoveHistory {
  private static final int KEY_COUNT = 12;

  /** Fine, coarse and, with the many hours, wide buckets. */
  private static final long[] MAX_DELAYS_MS = {50, 500, 3000, 3000, 60_000, 7_200_000};

  private enum Outcome {
    OPEN,
    DELIVERABLE,
    DROPPED,
    UNKNOWN
  }

  private static final class Send {
    final String key;
    final String body;
    final long dueMs;
    final GlobalRecordId id;
    Outcome decision = Outcome.DELIVERABLE;

    /** Null until a cancellation is sent. */
    @Nullable ErrorCode cancellation;

    /**
     * Orders the timers of one due time; -1 for one that may have been overdue when it was
     * scheduled.
     */
    long schedulingIndex = -1;

    /** The number of seals since the send. A key's sends with an equal count share a queue. */
    int sealCount;

    Send(String key, String body, long dueMs, GlobalRecordId id) {
      this.key = key;
      this.body = body;
      this.dueMs = dueMs;
      this.id = id;
    }

    boolean isTimer() {
      return dueMs != MessageRecord.NOT_DELAYED;
    }
  }

  private final MoveCluster cluster;
  private final MoveClient client;
  private final SplittableRandom random;
  private final Map<String, Send> sendsByBody = new LinkedHashMap<>();
  private final List<Send> timers = new ArrayList<>();
  private final Map<Send, Boolean> commitsByTransaction = new LinkedHashMap<>();
  private final Map<String, Delivery> firstDeliveries = new HashMap<>();
  private long schedulingCount;

  /** The most by which a group's clock is ahead of that of group 0. */
  private final long clockLeadMs;

  MoveHistory(MoveCluster cluster, SplittableRandom random, long clockLeadMs) {
    this.cluster = cluster;
    this.random = random;
    this.clockLeadMs = clockLeadMs;
    client = new MoveClient(cluster);
  }

  void runOperation() {
    String key = "key-" + random.nextInt(KEY_COUNT);
    String body = "message-" + sendsByBody.size();
    // Rounding gives timers equal due times.
    long dueMs =
        (cluster.getWallTimeMs()
                + random.nextLong(-20, MAX_DELAYS_MS[random.nextInt(MAX_DELAYS_MS.length)]))
            / 100
            * 100;
    switch (random.nextInt(10)) {
      case 0, 1 ->
          addSend(new Send(key, body, MessageRecord.NOT_DELAYED, client.sendMessage(key, body)));
      case 2, 3, 4 ->
          recordScheduling(addSend(new Send(key, body, dueMs, client.sendTimer(key, body, dueMs))));
      case 5 ->
          prepareTransaction(key, body, random.nextBoolean() ? dueMs : MessageRecord.NOT_DELAYED);
      case 6, 7 ->
          pickElement(List.copyOf(commitsByTransaction.keySet()), 8)
              .ifPresent(this::decideTransaction);
      default ->
          pickElement(timers, random.nextBoolean() ? 4 : timers.size())
              .ifPresent(this::cancelTimer);
    }
  }

  /**
   * Checks that no timer is early, and that no message has changed its queue number, offset or id.
   */
  List<Delivery> checkDeliveries() {
    List<Delivery> deliveries = cluster.readDeliveries();
    assertThat(deliveries)
        .extracting(Delivery::body)
        .doesNotHaveDuplicates()
        .containsAll(firstDeliveries.keySet());
    for (Delivery delivery : deliveries) {
      assertThat(delivery.id())
          .as("id of %s", delivery)
          .isEqualTo(sendsByBody.get(delivery.body()).id);
      assertThat(delivery.dueMs())
          .as("due time of %s", delivery)
          .isLessThanOrEqualTo(cluster.getWallTimeMs() + clockLeadMs);
      assertThat(delivery.offset())
          .isEqualTo(firstDeliveries.computeIfAbsent(delivery.body(), _ -> delivery).offset());
    }
    return deliveries;
  }

  /** Release 0.3 does not order the timers of a sealed queue with those of its successors. */
  void recordSeal() {
    sendsByBody.values().forEach(send -> send.sealCount++);
  }

  /** Decides all transactions, lets all timers fire, and checks the whole result. */
  void checkCompleteHistory() {
    commitsByTransaction.keySet().forEach(this::decideTransaction);
    timers.stream()
        .filter(
            timer -> timer.cancellation != null && timer.dueMs > cluster.getWallTimeMs() - 30_000)
        .forEach(this::cancelTimer);
    cluster.runForMs(100);
    cluster.advanceClocksMs(2 * MAX_DELAYS_MS[MAX_DELAYS_MS.length - 1]);
    cluster.runUntil(
        "all timers have fired",
        () ->
            cluster.groups.stream()
                .allMatch(group -> group.getBroker().getTimers().getPendingCount() == 0));
    List<Send> delivered =
        checkDeliveries().stream().map(delivery -> sendsByBody.get(delivery.body())).toList();
    for (Send send : sendsByBody.values()) {
      if (send.cancellation != ErrorCode.REPLICA_UNAVAILABLE) {
        assertThat(delivered.contains(send))
            .as(
                "delivery of %s, due at %d, with %s and cancellation %s",
                send.body, send.dueMs, send.decision, send.cancellation)
            .isEqualTo(send.decision == Outcome.DELIVERABLE && send.cancellation != ErrorCode.NONE);
      }
    }
    delivered.stream()
        .collect(Collectors.groupingBy(send -> send.key))
        .values()
        .forEach(this::checkOrder);
    cluster.groups.forEach(
        group -> assertThat(group.getBroker().getTransactions().getUsedBytes()).isZero());
  }

  private void checkOrder(List<Send> deliveredOfKey) {
    List<Send> messages = deliveredOfKey.stream().filter(send -> !send.isTimer()).toList();
    assertThat(messages)
        .extracting(send -> send.body)
        .isEqualTo(
            sendsByBody.values().stream()
                .filter(messages::contains)
                .map(send -> send.body)
                .toList());
    deliveredOfKey.stream()
        .filter(send -> send.schedulingIndex >= 0)
        .collect(Collectors.groupingBy(send -> send.sealCount))
        .values()
        .forEach(MoveHistory::checkTimerOrder);
  }

  private static void checkTimerOrder(List<Send> fired) {
    assertThat(fired)
        .extracting(send -> send.body)
        .isEqualTo(
            fired.stream()
                .sorted(
                    Comparator.<Send>comparingLong(send -> send.dueMs)
                        .thenComparingLong(send -> send.schedulingIndex))
                .map(send -> send.body)
                .toList());
  }

  private Send addSend(Send send) {
    sendsByBody.put(send.body, send);
    if (send.isTimer()) {
      timers.add(send);
    }
    return send;
  }

  private void recordScheduling(Send timer) {
    if (timer.dueMs > cluster.getWallTimeMs() + clockLeadMs) {
      timer.schedulingIndex = schedulingCount++;
    }
  }

  private void prepareTransaction(String key, String body, long dueMs) {
    Send send = addSend(new Send(key, body, dueMs, client.prepareTransaction(key, body, dueMs)));
    send.decision = Outcome.OPEN;
    commitsByTransaction.put(send, random.nextInt(4) > 0);
  }

  private void decideTransaction(Send send) {
    boolean commit = commitsByTransaction.get(send);
    boolean isDecided = send.decision == Outcome.DELIVERABLE || send.decision == Outcome.DROPPED;
    boolean contradicts = isDecided && random.nextBoolean();
    ErrorCode result = client.decideTransaction(send.id, commit != contradicts);
    if (result == ErrorCode.REPLICA_UNAVAILABLE) {
      send.decision = isDecided ? send.decision : Outcome.UNKNOWN;
      return;
    }
    assertThat(result)
        .as("decision of %s", send.body)
        .isEqualTo(contradicts ? ErrorCode.TRANSACTION_CONFLICT : ErrorCode.NONE);
    if (send.decision == Outcome.OPEN && commit) {
      recordScheduling(send);
    }
    send.decision = commit ? Outcome.DELIVERABLE : Outcome.DROPPED;
  }

  private void cancelTimer(Send timer) {
    if (!commitsByTransaction.getOrDefault(timer, true)) {
      return;
    }
    ErrorCode result = client.cancelTimer(timer.id, timer.dueMs);
    if (timer.cancellation == null || timer.cancellation == ErrorCode.REPLICA_UNAVAILABLE) {
      assertThat(result)
          .as("cancellation of %s", timer.body)
          .isIn(ErrorCode.NONE, ErrorCode.TIMER_ALREADY_FIRED, ErrorCode.REPLICA_UNAVAILABLE);
      timer.cancellation = result;
    } else if (result == CancelTimersResponse.UNVERIFIED) {
      // Nothing tells a valid handle from a wrong one once a purge and a compaction have dropped
      // both traces of its timer.
      assertThat(timer.cancellation).as("cancellation of %s", timer.body).isEqualTo(ErrorCode.NONE);
      assertThat(cluster.hasRecord(timer.id))
          .as("whether the record of %s exists", timer.body)
          .isFalse();
    } else if (result != ErrorCode.REPLICA_UNAVAILABLE) {
      assertThat(result)
          .as("repeated cancellation of %s", timer.body)
          .isEqualTo(timer.cancellation);
    }
  }

  /** Returns one of the last {@code count} elements. */
  private Optional<Send> pickElement(List<Send> sends, int count) {
    return sends.isEmpty()
        ? Optional.empty()
        : Optional.of(sends.get(sends.size() - 1 - random.nextInt(Math.min(count, sends.size()))));
  }
}
