package io.pomelo.bench.checker;

import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks P1 to P4 while a history happens. Thread-safe.
 *
 * <p>Callers report the start of an operation before they call the client, and its result after the
 * client returns. Each observed interval therefore contains the real one, and the checker never
 * infers an order that did not exist.
 *
 * <p>A message's first delivery to any consumer group is checked against the send order, and fixes
 * its offset and its index in its key; the other groups must agree with both. The message is freed
 * when all groups have it, or when it must never be delivered.
 */
public final class PromiseChecker {
  private static final int DEFAULT_RECENT_MESSAGE_COUNT = 1 << 23;

  private final int runId;
  private final List<String> groups;
  private final InstantSource clock;
  private final AtomicLong nextMessageId = new AtomicLong();
  private final UnfinishedMessages unfinishedMessages;
  private final Map<String, Map<Integer, SeenOffsets>> offsetsByTopic = new ConcurrentHashMap<>();
  private final ViolationLog violations = new ViolationLog();
  private final LongAdder redeliveryCount = new LongAdder();
  private final RecentMessages recentMessages;
  private final RedeliveryChecker redeliveryChecker;
  private final TimerChecker timerChecker;
  private volatile boolean mayHaveSplits;

  /** Creates a checker for consumer {@code groups} that each subscribe to every topic. */
  public PromiseChecker(int runId, List<String> groups) {
    this(runId, groups, InstantSource.system(), DEFAULT_RECENT_MESSAGE_COUNT);
  }

  /**
   * Creates a checker with an injected clock, for simulation.
   *
   * @param recentMessageCount how many of the latest messages keep 8 bytes of state after they are
   *     freed; replays of older ones are not checked for gaps
   */
  public PromiseChecker(
      int runId, List<String> groups, InstantSource clock, int recentMessageCount) {
    this.runId = runId;
    this.groups = List.copyOf(groups);
    this.clock = clock;
    this.unfinishedMessages = new UnfinishedMessages(Math.ceilDiv(recentMessageCount, 256));
    this.recentMessages = new RecentMessages(recentMessageCount);
    this.redeliveryChecker = new RedeliveryChecker(recentMessages, violations);
    this.timerChecker = new TimerChecker(clock, violations);
  }

  /** Creates the state of a topic and key. Call it once for each pair. */
  public KeyHistory createKey(String topic, String key) {
    return new KeyHistory(topic, key, groups.size());
  }

  /** Registers a send that is about to start. Its body must come from {@link #createBody}. */
  public TrackedMessage registerSend(
      KeyHistory key,
      Sender sender,
      long dueAtMs,
      @Nullable TrackedTransaction transaction,
      DeliveryListener listener) {
    TrackedMessage message;
    synchronized (key) {
      message =
          new TrackedMessage(
              nextMessageId.getAndIncrement(), key, sender, dueAtMs, transaction, listener);
      key.lastRegisteredId = message.id;
      key.updateUndeliveredList(message, UndeliveredList::addMessage);
    }
    if (transaction != null) {
      transaction.messages.add(message);
    }
    unfinishedMessages.addMessage(message);
    return message;
  }

  /** Returns an incompressible body of {@code size} bytes that identifies the message. */
  public byte[] createBody(TrackedMessage message, int size) {
    return createBody(message, size, BodyKind.RANDOM);
  }

  public byte[] createBody(TrackedMessage message, int size, BodyKind kind) {
    return MessageBody.createBody(runId, message.id, size, kind);
  }

  /**
   * Returns a checker for another topic's timers, which shares this one's violations and outages.
   */
  public PreloadChecker createPreloadChecker(PreloadPlan plan) {
    // Another run id, because the two checkers' message ids overlap.
    return new PreloadChecker(~runId, plan, timerChecker, violations, redeliveryCount);
  }

  /** Sets how far the clocks that fire timers may be ahead of this checker's clock. */
  public void setClockToleranceMs(long toleranceMs) {
    timerChecker.setClockToleranceMs(toleranceMs);
  }

  public long getMaxClockToleranceMs() {
    return timerChecker.getMaxClockToleranceMs();
  }

  /** Records the result of a send, or of the prepare call for a transactional message. */
  public void recordSendOutcome(TrackedMessage message, SendOutcome outcome) {
    synchronized (message.key) {
      message.outcome = outcome;
      message.firstIdAfterCompletion = message.key.lastRegisteredId + 1;
      if (outcome == SendOutcome.ACKNOWLEDGED && message.isDelayed()) {
        message.acknowledgedAtMs = clock.millis();
      }
      finishIfProhibited(message);
    }
  }

  public void recordCancelOutcome(TrackedMessage message, ReportedCancellation outcome) {
    synchronized (message.key) {
      message.cancelOutcome = outcome;
      finishIfProhibited(message);
    }
  }

  /** Records that the ledger is about to be asked to commit. */
  public void recordCommitStart(TrackedTransaction transaction) {
    transaction.state = TrackedTransaction.State.COMMITTING;
  }

  /** Records the ledger's final decision. A transaction whose prepare failed is rolled back. */
  public void recordDecision(TrackedTransaction transaction, boolean committed) {
    transaction.state =
        committed ? TrackedTransaction.State.COMMITTED : TrackedTransaction.State.ROLLED_BACK;
    for (TrackedMessage message : transaction.messages) {
      synchronized (message.key) {
        finishIfProhibited(message);
      }
    }
  }

  /** Records that the broker acknowledged the commit, from which its timers' 5 s can count. */
  public void recordCommitAcknowledgement(TrackedTransaction transaction) {
    transaction.confirmCommit(clock.millis());
  }

  /** Records that the broker answered the ledger's decision with a conflict. */
  public void recordDecisionConflict(TrackedTransaction transaction) {
    violations.addViolation(
        ViolationType.DECISION_CONFLICT,
        "the broker rejected the decision " + transaction.state + " for " + transaction.messages);
  }

  /**
   * Declares that queues may be split from now on. A message then keeps its offset, but may be
   * delivered again from a child of its queue.
   */
  public void expectSplits() {
    // Every delivery from a child calls this, and a write would contend for the cache line.
    if (!mayHaveSplits) {
      mayHaveSplits = true;
    }
  }

  /** Declares that a broker group lacks a majority, from now until the result is closed. */
  public Outage beginMajorityOutage() {
    return timerChecker.beginOutage(null);
  }

  /** Declares that a consumer group is offline or catching up, until the result is closed. */
  public Outage beginConsumerOutage(int groupIndex) {
    return timerChecker.beginOutage(groups.get(groupIndex));
  }

  /** Declares an outage, even a past one, and withdraws the LATE violations that it excuses. */
  public void declareOutage(OutageInterval interval) {
    timerChecker.declareOutage(interval);
  }

  /** Returns all outages; one that is still open ends at {@link Long#MAX_VALUE}. */
  public List<OutageInterval> listOutages() {
    return timerChecker.listOutages();
  }

  /** Returns all timers that arrived more than 5 s late, excused or not, ordered by due time. */
  public List<LateTimers> listLateTimers() {
    return timerChecker.listLateTimers();
  }

  /** Records a delivery. Call it inside the handler, which runs serially for one key. */
  public void recordDelivery(int groupIndex, Delivery delivery) {
    String group = groups.get(groupIndex);
    if (!MessageBody.isIntact(delivery.body())) {
      reportDelivery(ViolationType.CORRUPT, group, delivery, "a body with a wrong checksum");
      return;
    }
    long id = MessageBody.getMessageId(delivery.body());
    TrackedMessage message = unfinishedMessages.findMessage(id);
    if (MessageBody.getRunId(delivery.body()) != runId
        || (message == null && (id < 0 || id >= nextMessageId.get()))) {
      reportDelivery(ViolationType.UNKNOWN_MESSAGE, group, delivery, "a body that was not sent");
      return;
    }
    if (message == null) {
      checkFinishedMessage(group, id, delivery);
      return;
    }
    boolean firstInGroup;
    synchronized (message.key) {
      firstInGroup = checkUnfinishedMessage(groupIndex, message, delivery);
    }
    if (firstInGroup) {
      message.listener.onFirstDelivery(groupIndex);
    }
  }

  /** Returns whether a group lacks a message that is not delayed or is due by {@code dueByMs}. */
  public boolean hasMissingDeliveries(long dueByMs) {
    return streamRequiredMessages(message -> message.dueAtMs <= dueByMs).findAny().isPresent();
  }

  /** Returns whether the group lacks an immediate message among the first {@code sentCount}. */
  public boolean hasBacklog(int groupIndex, long sentCount) {
    return streamRequiredMessages(
            message ->
                message.id < sentCount && !message.isDelayed() && !message.isReceivedBy(groupIndex))
        .findAny()
        .isPresent();
  }

  /** Ends the history: reports each missing message, except timers that could still be on time. */
  public void reportMissingMessages() {
    streamRequiredMessages(message -> !timerChecker.isPending(message))
        .forEach(this::reportMissing);
  }

  /** Returns the number of missing timers that could still arrive on time. */
  public long countPendingTimers() {
    return streamRequiredMessages(timerChecker::isPending).count();
  }

  public long getSentCount() {
    return nextMessageId.get();
  }

  /** Returns the number of messages in memory: those that a group has yet to, or may, receive. */
  public int getUnfinishedCount() {
    return unfinishedMessages.getMessageCount();
  }

  public ViolationLog getViolations() {
    return violations;
  }

  public long getRedeliveryCount() {
    return redeliveryCount.sum();
  }

  /** Returns the number of entries in all structures whose size depends on the history. */
  long getStateSize() {
    return offsetsByTopic.values().stream()
            .flatMap(queues -> queues.values().stream())
            .mapToLong(SeenOffsets::getRangeCount)
            .sum()
        + unfinishedMessages.getMessageCount()
        + redeliveryChecker.getReplayCount();
  }

  private Stream<TrackedMessage> streamRequiredMessages(Predicate<TrackedMessage> filter) {
    return unfinishedMessages
        .streamMessages()
        .filter(
            message -> {
              synchronized (message.key) {
                return message.isRequired() && filter.test(message);
              }
            });
  }

  private void finishIfProhibited(TrackedMessage message) {
    ViolationType prohibition = message.getProhibition();
    if (prohibition == null || message.prohibitionRecorded) {
      return;
    }
    message.prohibitionRecorded = true;
    if (message.isDelivered()) {
      violations.addViolation(prohibition, message + " had already been delivered");
    }
    message.key.updateUndeliveredList(message, UndeliveredList::removeProhibited);
    recentMessages.setProhibition(message.id, prohibition);
    unfinishedMessages.removeMessage(message);
  }

  /** A freed message may only reappear at an offset that was already seen, or at its own. */
  private void checkFinishedMessage(String group, long id, Delivery delivery) {
    ViolationType prohibition = recentMessages.getProhibition(id);
    if (prohibition != null) {
      reportDelivery(prohibition, group, delivery, "message " + id);
    } else if (getOffsets(delivery).containsOffset(delivery.offset())
        || (mayHaveSplits && recentMessages.mayHaveOffset(id, delivery.offset()))) {
      recordRedelivery(group, id, delivery);
    } else {
      reportDelivery(ViolationType.STORED_TWICE, group, delivery, "finished message " + id);
    }
  }

  /** Returns whether this is the first delivery of the message to the group. */
  private boolean checkUnfinishedMessage(
      int groupIndex, TrackedMessage message, Delivery delivery) {
    String group = groups.get(groupIndex);
    ViolationType mismatch = findMismatch(message, delivery);
    if (mismatch != null) {
      reportDelivery(mismatch, group, delivery, message.toString());
      return false;
    }
    if (message.isReceivedBy(groupIndex)) {
      recordRedelivery(group, message.id, delivery);
      return false;
    }
    if (!message.isDelivered()) {
      checkFirstDelivery(group, message, delivery);
    }
    if (message.indexInKey >= message.key.getHighestIndex(groupIndex)) {
      message.key.setHighestIndex(groupIndex, message.indexInKey);
    } else {
      reportDelivery(
          ViolationType.REORDERED,
          group,
          delivery,
          message + " after a message that follows it in another group");
    }
    redeliveryChecker.checkDelivery(group, delivery, message.id, false);
    if (message.isDelayed()) {
      timerChecker.checkArrival(group, message, message.dueAtMs, message.getConfirmedAtMs());
    }
    if (message.addReceivingGroup(groupIndex) == groups.size()) {
      unfinishedMessages.removeMessage(message);
    }
    return true;
  }

  private @Nullable ViolationType findMismatch(TrackedMessage message, Delivery delivery) {
    if (!message.key.getKey().equals(delivery.key())
        || !message.key.getTopic().equals(delivery.topic())) {
      return ViolationType.CORRUPT;
    }
    if (message.isDelivered()
        && ((message.queue != delivery.queue() && !mayHaveSplits)
            || message.offset != delivery.offset())) {
      return ViolationType.STORED_TWICE;
    }
    return message.getProhibition();
  }

  private void checkFirstDelivery(String group, TrackedMessage message, Delivery delivery) {
    KeyHistory key = message.key;

    message.queue = delivery.queue();
    message.offset = delivery.offset();
    if (message.overtakenById == TrackedMessage.NO_ID) {
      key.updateUndeliveredList(message, UndeliveredList::removeDelivered);
    } else {
      reportDelivery(
          ViolationType.REORDERED,
          group,
          delivery,
          message + " after message " + message.overtakenById);
    }
    if (key.latestOffsets == null || key.latestQueue != delivery.queue()) {
      key.latestOffsets = getOffsets(delivery);
      key.latestQueue = delivery.queue();
    }
    if (!key.latestOffsets.addOffset(delivery.offset())) {
      reportDelivery(ViolationType.OFFSET_REUSED, group, delivery, message.toString());
    }
    if (message.transaction != null) {
      if (message.transaction.state == TrackedTransaction.State.OPEN) {
        reportDelivery(ViolationType.UNCOMMITTED_DELIVERED, group, delivery, message.toString());
      }
      // For a commit that only a check reported, a delivery is the only proof that it is stored.
      message.transaction.confirmCommit(clock.millis());
    }
    message.indexInKey = key.deliveredCount++;
    recentMessages.setOffset(message.id, delivery.offset());
    if (key.lastDeliveredId != TrackedMessage.NO_ID) {
      recentMessages.setSuccessorId(key.lastDeliveredId, message.id);
    }
    key.lastDeliveredId = message.id;
  }

  private void recordRedelivery(String group, long id, Delivery delivery) {
    redeliveryCount.increment();
    redeliveryChecker.checkDelivery(group, delivery, id, true);
  }

  private void reportMissing(TrackedMessage message) {
    synchronized (message.key) {
      int groupIndex = 0;
      while (message.isReceivedBy(groupIndex)) {
        groupIndex++;
      }
      boolean overtaken =
          message.isDelivered()
              ? message.key.getHighestIndex(groupIndex) > message.indexInKey
              : message.overtakenById != TrackedMessage.NO_ID;
      ViolationType type = overtaken ? ViolationType.SKIPPED : ViolationType.LOST;
      violations.addViolation(
          message.transaction == null ? type : ViolationType.COMMITTED_NOT_DELIVERED,
          "group " + groups.get(groupIndex) + " never received " + message);
    }
  }

  private void reportDelivery(ViolationType type, String group, Delivery delivery, String content) {
    violations.addViolation(type, "at " + delivery + ", group " + group + " received " + content);
  }

  private SeenOffsets getOffsets(Delivery delivery) {
    return offsetsByTopic
        .computeIfAbsent(delivery.topic(), _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(delivery.queue(), _ -> new SeenOffsets());
  }
}
