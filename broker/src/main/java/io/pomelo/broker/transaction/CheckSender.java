package io.pomelo.broker.transaction;

import static io.pomelo.broker.transaction.RowPool.NO_ROW;

import io.pomelo.broker.core.GroupRequests;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.transaction.GrantCheckCreditsRequest;
import io.pomelo.protocol.transaction.TransactionDescription;
import io.pomelo.protocol.transaction.TransactionList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.agrona.collections.LongArrayQueue;
import org.agrona.collections.LongHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks producers about their open transactions, for one term of leadership. It writes nothing to
 * the log and never decides. A due transaction waits, without backoff, until a member of its
 * producer group has a credit, so a returning fleet is asked at once.
 */
final class CheckSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckSender.class);
  private static final long LONG_OPEN_MS = TimeUnit.MINUTES.toMillis(15);
  private static final long ALERT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Closed sessions are collected for this long, so that a fleet restart costs few scans. */
  private static final long SESSION_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * Members grant credits every second. One that is this far behind another may have lost power.
   */
  private static final long MAX_GRANT_LAG_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_ENTRIES_PER_POLL = 4096;
  private static final int MAX_READS_IN_FLIGHT = 4;
  private static final int MAX_GROUPS_PER_CONNECTION = 1024;

  /** A relayed check that is lost is repeated like any other. */
  private static final long RELAY_TIMEOUT_MS = 1000;

  /** Covers the restart of a producer of release 0.3.0. */
  private static final long OLD_PRODUCER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Running members have granted credits to a new leader by then. */
  private static final long FIRST_GRANT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Grant(int credits, long timeNanos, boolean readsOrigins) {}

  /** A producer group's due transactions, and its members that have credits, in a stable order. */
  private static final class ProducerGroup {
    final LongArrayQueue duePositions = new LongArrayQueue();
    final SequencedMap<ClientConnection, Grant> credits = new LinkedHashMap<>();
    long lastGrantNanos = Long.MIN_VALUE;
  }

  private final Clock clock;
  private final LongSupplier groupTimeMs;
  private final GroupRequests peers;
  private final OpenTransactions transactions;
  private final TransactionDescriber describer;
  private final CheckSchedule schedule;
  private final LongPredicate isSuppressed;
  private final Map<String, ProducerGroup> groups = new HashMap<>();

  /** The groups for which each connection has credits. */
  private final Map<ClientConnection, Set<String>> groupNamesByConnection = new HashMap<>();

  /** The groups that have both a due transaction and a credit, in turn order. */
  private final SequencedSet<String> readyGroups = new LinkedHashSet<>();

  /** The transactions that are not in the schedule yet, after the start of the term. */
  private final OpenTransactions.Cursor unscheduled;

  private LongHashSet closedSessionIds = new LongHashSet();
  private long nextSessionScanNanos;
  private long nextAlertNanos;
  private long oldProducerDeadlineNanos;
  private int readsInFlight;

  CheckSender(
      Clock clock,
      LongSupplier groupTimeMs,
      GroupRequests peers,
      OpenTransactions transactions,
      TransactionDescriber describer,
      LongPredicate isSuppressed) {
    this.isSuppressed = isSuppressed;
    this.clock = clock;
    this.groupTimeMs = groupTimeMs;
    this.peers = peers;
    this.transactions = transactions;
    this.describer = describer;
    schedule = new CheckSchedule(transactions);
    long nowNanos = clock.getMonotonicNanos();
    nextSessionScanNanos = nowNanos;
    nextAlertNanos = nowNanos;
    oldProducerDeadlineNanos = nowNanos + FIRST_GRANT_TIMEOUT_NANOS;
    unscheduled = transactions.openCursor();
  }

  void onTransactionOpened(int transaction) {
    // Otherwise the cursor will reach it, which keeps the schedule sorted.
    if (!unscheduled.hasTransaction()) {
      schedule.scheduleFirstCheck(transaction, clock.getMonotonicNanos(), 0);
    }
  }

  /** The cursor may have passed an imported transaction, which is not the newest. */
  void onTransactionImported(int transaction) {
    schedule.scheduleFirstCheck(transaction, clock.getMonotonicNanos(), getAgeMs(transaction));
  }

  void onSessionDisconnected(long sessionId) {
    closedSessionIds.add(sessionId);
  }

  void onConnectionClosed(ClientConnection connection) {
    List.copyOf(getGroupNames(connection))
        .forEach(name -> setCredits(new GrantCheckCreditsRequest(name, 0), connection));
    groupNamesByConnection.remove(connection);
  }

  void setCredits(GrantCheckCreditsRequest grant, ClientConnection connection) {
    if (!grant.readsOrigins()) {
      oldProducerDeadlineNanos = clock.getMonotonicNanos() + OLD_PRODUCER_TIMEOUT_NANOS;
    }
    setCredits(
        grant.producerGroup(),
        connection,
        new Grant(grant.credits(), clock.getMonotonicNanos(), grant.readsOrigins()));
  }

  /** Returns whether a member may depend on {@link #pushRelayedChecks}. */
  boolean mayHaveOldProducer() {
    return clock.getMonotonicNanos() - oldProducerDeadlineNanos < 0;
  }

  /**
   * Pushes checks of transactions that were prepared here, on behalf of the group that has them
   * now.
   */
  void pushRelayedChecks(TransactionList checks) {
    for (TransactionDescription check : checks.transactions()) {
      ProducerGroup group = groups.get(check.producerGroup());
      List<ClientConnection> members =
          group == null
              ? List.of()
              : group.credits.keySet().stream()
                  .filter(
                      member ->
                          member.isWritable() && mayCheck(member.getPrincipal(), check.topic()))
                  .toList();
      if (!members.isEmpty()) {
        pushChecks(
            members.get(check.checkCount() % members.size()), new TransactionList(List.of(check)));
      }
    }
  }

  private void setCredits(String groupName, ClientConnection connection, Grant grant) {
    int credits = grant.credits();
    Set<String> groupNames = getGroupNames(connection);
    if (credits > 0 && !groupNames.contains(groupName)) {
      Limits.checkLimit(
          "the connection's count of checked producer groups",
          groupNames.size() + 1L,
          MAX_GROUPS_PER_CONNECTION,
          "groups");
    }
    ProducerGroup group = getGroup(groupName);
    if (credits == 0) {
      groupNames.remove(groupName);
      group.credits.remove(connection);
    } else {
      groupNames.add(groupName);
      group.credits.put(connection, grant);
      group.lastGrantNanos = Math.max(group.lastGrantNanos, grant.timeNanos());
    }
    updateGroup(groupName, group);
  }

  /** Does a bounded amount of work, and returns whether more is ready. */
  boolean poll() {
    long nowNanos = clock.getMonotonicNanos();
    for (int count = 0; count < MAX_ENTRIES_PER_POLL && unscheduled.hasTransaction(); count++) {
      int transaction = unscheduled.takeTransaction();
      transactions.setCheckCount(transaction, 0);
      schedule.scheduleFirstCheck(transaction, nowNanos, getAgeMs(transaction));
    }
    scanClosedSessions(nowNanos);
    schedule.takeDueTransactions(nowNanos, MAX_ENTRIES_PER_POLL, this::markDue);
    for (int count = 0; count < MAX_READS_IN_FLIGHT && canSendChecks(); count++) {
      sendChecks(readyGroups.removeFirst(), nowNanos);
    }
    if (nowNanos - nextAlertNanos >= 0) {
      nextAlertNanos = nowNanos + ALERT_INTERVAL_NANOS;
      describeLongOpenTransaction().ifPresent(LOGGER::warn);
    }
    return unscheduled.hasTransaction() || schedule.isScanningSessions() || canSendChecks();
  }

  private boolean canSendChecks() {
    return readsInFlight < MAX_READS_IN_FLIGHT && !readyGroups.isEmpty();
  }

  private void scanClosedSessions(long nowNanos) {
    if (!closedSessionIds.isEmpty()
        && !schedule.isScanningSessions()
        && !unscheduled.hasTransaction()
        && nowNanos - nextSessionScanNanos >= 0) {
      schedule.startSessionScan(closedSessionIds);
      closedSessionIds = new LongHashSet();
    }
    if (schedule.isScanningSessions()) {
      schedule.advanceSessionScan(MAX_ENTRIES_PER_POLL, this::markDue);
      nextSessionScanNanos = nowNanos + SESSION_SCAN_INTERVAL_NANOS;
    }
  }

  private void markDue(int transaction) {
    String groupName = transactions.getProducerGroup(transaction);
    ProducerGroup group = getGroup(groupName);
    group.duePositions.addLong(transactions.getPosition(transaction));
    updateGroup(groupName, group);
  }

  /**
   * Returns the index of the member whose turn it is. Each transaction has its own rotation, since
   * a shared one can send all its checks to a member that cannot answer. Those that were prepared
   * in the same second share their batches.
   */
  private int selectMemberIndex(int transaction, int memberCount) {
    return Math.floorMod(
        TimeUnit.MILLISECONDS.toSeconds(transactions.getPreparedAtMs(transaction))
            + transactions.getCheckCount(transaction),
        memberCount);
  }

  /** Sends one batch to the member whose turn it is for the first due transaction. */
  private void sendChecks(String groupName, long nowNanos) {
    ProducerGroup group = getGroup(groupName);
    int first = findFirstDueTransaction(group);
    if (first == NO_ROW) {
      updateGroup(groupName, group);
      return;
    }
    int memberCount = group.credits.size();
    int memberIndex = selectMemberIndex(first, memberCount);
    Map.Entry<ClientConnection, Grant> member =
        group.credits.entrySet().stream().skip(memberIndex).findFirst().orElseThrow();
    ClientConnection connection = member.getKey();
    Grant grant = member.getValue();
    // A member that is silent or not reading loses its credits until it grants them again.
    boolean isSilent = group.lastGrantNanos - grant.timeNanos() > MAX_GRANT_LAG_NANOS;
    int credits = connection.isWritable() && !isSilent ? grant.credits() : 0;
    TransactionDescriber.Batch batch = describer.newBatch();
    int maxCount = Math.min(MAX_ENTRIES_PER_POLL, group.duePositions.size());
    boolean hasDeniedCheck = false;
    for (int count = 0; count < maxCount && batch.getSize() < credits && !batch.isFull(); count++) {
      int transaction = transactions.findTransaction(group.duePositions.pollLong());
      if (transaction != NO_ROW && selectMemberIndex(transaction, memberCount) != memberIndex) {
        group.duePositions.addLong(transactions.getPosition(transaction));
      } else if (transaction != NO_ROW && !mayCheck(connection.getPrincipal(), transaction)) {
        hasDeniedCheck = true;
        group.duePositions.addLong(transactions.getPosition(transaction));
      } else if (transaction != NO_ROW
          && isSuppressed.test(transactions.getPosition(transaction))) {
        schedule.scheduleNextCheck(transaction, nowNanos, /* longOpen= */ false);
      } else if (transaction != NO_ROW) {
        transactions.setCheckCount(transaction, transactions.getCheckCount(transaction) + 1);
        schedule.scheduleNextCheck(transaction, nowNanos, getAgeMs(transaction) >= LONG_OPEN_MS);
        batch.addTransaction(transaction);
      }
    }
    // Otherwise each poll would offer the member the same checks again.
    int remainingCredits = hasDeniedCheck && batch.getSize() == 0 ? 0 : credits - batch.getSize();
    setCredits(
        groupName,
        connection,
        new Grant(remainingCredits, grant.timeNanos(), grant.readsOrigins()));
    if (batch.getSize() > 0) {
      readsInFlight++;
      batch.readChecks(
          checks -> {
            readsInFlight--;
            pushChecks(connection, grant.readsOrigins() ? checks : relayImportedChecks(checks));
          });
    }
  }

  /**
   * Returns the checks of the transactions that were prepared here. A 0.3.0 client takes an id's
   * group from the connection, so another one must come from its first group: under a new id, the
   * checker would roll it back.
   */
  private TransactionList relayImportedChecks(TransactionList checks) {
    List<TransactionDescription> ownChecks = new ArrayList<>();
    Map<Integer, List<TransactionDescription>> checksByGroupId = new TreeMap<>();
    for (TransactionDescription check : checks.transactions()) {
      GlobalRecordId origin = checks.origins().get(check.position());
      if (origin == null) {
        ownChecks.add(check);
      } else {
        checksByGroupId
            .computeIfAbsent(origin.groupId(), _ -> new ArrayList<>())
            .add(check.withPosition(origin.recordId()));
      }
    }
    checksByGroupId.forEach(
        (groupId, relayed) ->
            peers.sendToLeader(
                groupId,
                FrameType.RELAY_CHECKS,
                new TransactionList(relayed),
                RELAY_TIMEOUT_MS,
                NodeRequestSender.IGNORE_OUTCOME));
    return new TransactionList(ownChecks);
  }

  private static void pushChecks(ClientConnection connection, TransactionList checks) {
    connection.send(
        Frames.encodeFrame(
            connection.getAllocator(), FrameType.CHECK_TRANSACTIONS, Frames.NO_REQUEST_ID, checks));
  }

  /** Skips a bounded number of decided transactions, and returns NO_ROW if it finds no open one. */
  private int findFirstDueTransaction(ProducerGroup group) {
    for (int count = 0; count < MAX_ENTRIES_PER_POLL && !group.duePositions.isEmpty(); count++) {
      int transaction = transactions.findTransaction(group.duePositions.peekLong());
      if (transaction != NO_ROW) {
        return transaction;
      }
      group.duePositions.pollLong();
    }
    return NO_ROW;
  }

  /**
   * A check shows the topic and key of the first message. That of a deleted topic must still be
   * answered.
   */
  private boolean mayCheck(Principal principal, int transaction) {
    return principal.isTrusted()
        || mayCheck(principal, describer.getTopicName(transactions.getFirstMessage(transaction)));
  }

  private static boolean mayCheck(Principal principal, String topic) {
    return topic.isEmpty() || principal.isPermitted(Privilege.PRODUCE, topic);
  }

  private Set<String> getGroupNames(ClientConnection connection) {
    return groupNamesByConnection.computeIfAbsent(connection, _ -> new HashSet<>());
  }

  private ProducerGroup getGroup(String groupName) {
    return groups.computeIfAbsent(groupName, _ -> new ProducerGroup());
  }

  private void updateGroup(String groupName, ProducerGroup group) {
    if (group.duePositions.isEmpty() || group.credits.isEmpty()) {
      readyGroups.remove(groupName);
    } else {
      readyGroups.add(groupName);
    }
    if (group.duePositions.isEmpty() && group.credits.isEmpty()) {
      groups.remove(groupName);
    }
  }

  /** Returns an alert if the oldest transaction has been open for too long. */
  Optional<String> describeLongOpenTransaction() {
    int oldest = transactions.getOldest();
    if (oldest == NO_ROW || getAgeMs(oldest) < LONG_OPEN_MS) {
      return Optional.empty();
    }
    return Optional.of(
        "A transaction of producer group %s has been open for %d minutes and may block its key; see 'pomelo transaction list'"
            .formatted(
                transactions.getProducerGroup(oldest),
                TimeUnit.MILLISECONDS.toMinutes(getAgeMs(oldest))));
  }

  private long getAgeMs(int transaction) {
    return groupTimeMs.getAsLong() - transactions.getPreparedAtMs(transaction);
  }
}
