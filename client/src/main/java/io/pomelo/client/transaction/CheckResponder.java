package io.pomelo.client.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.TransactionConflictException;
import io.pomelo.client.TransactionState;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.cluster.NodeListener;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.transaction.TransactionDescription;
import io.pomelo.protocol.transaction.TransactionList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the checks of one producer group. A slow or failing check delays only its transaction.
 * All state belongs to the event loop.
 */
public final class CheckResponder implements NodeListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckResponder.class);
  private static final Duration GRANT_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MIN_CREDITS_PER_GROUP = 16;

  private record Check(
      MessageId transactionId, OpenTransaction transaction, int groupId, CheckCredits credits) {}

  private final ClusterClient cluster;
  private final ClientRuntime runtime;
  private final String producerGroup;
  private final AsyncChecker checker;
  private final TransactionDecider decider;
  private final int concurrency;
  private final IntPredicate isCheckedGroup;
  private final PeriodicTask grantTask;
  private final Map<Integer, CheckCredits> creditsByGroup = new HashMap<>();
  private final ArrayDeque<Check> queuedChecks = new ArrayDeque<>();
  private int runningCount;
  private long nextWarningNanos;
  private volatile boolean stopped;

  public CheckResponder(
      ClusterClient cluster,
      String producerGroup,
      AsyncChecker checker,
      int concurrency,
      IntPredicate isCheckedGroup) {
    this.cluster = cluster;
    this.producerGroup = producerGroup;
    this.checker = checker;
    this.concurrency = concurrency;
    this.isCheckedGroup = isCheckedGroup;
    runtime = cluster.getRuntime();
    decider = new TransactionDecider(cluster);
    grantTask = new PeriodicTask(runtime, GRANT_CHECK_INTERVAL, this::grantCredits);
    nextWarningNanos = runtime.getClock().getMonotonicNanos();
  }

  /** Starts to receive checks, unless the concurrency is 0. Any thread may call this. */
  public void start() {
    runtime.execute(
        () -> {
          if (concurrency > 0 && !stopped) {
            cluster.getConnections().addListener(this);
            grantTask.ensureScheduled();
            loadMetadata();
          }
        });
  }

  /** Starts no further check. The broker asks another member. Any thread may call this. */
  public void stop() {
    stopped = true;
    runtime.execute(
        () -> {
          cluster.getConnections().removeListener(this);
          creditsByGroup.values().forEach(CheckCredits::revokeCredits);
        });
  }

  @Override
  public void onPush(int nodeId, FrameType type, ByteBuf body) {
    if (type != FrameType.CHECK_TRANSACTIONS) {
      return;
    }
    ClusterMetadata metadata = cluster.getMetadataCache().getMetadata();
    NodeMetadata node = metadata.findNode(nodeId);
    if (node == null) {
      // The group has been removed since it sent the checks, and their new owner repeats them.
      return;
    }
    int groupId = node.groupId();
    CheckCredits credits = getCredits(metadata, groupId);
    TransactionList checks = TransactionList.decode(body);
    for (TransactionDescription description : checks.transactions()) {
      MessageId transactionId =
          new MessageId(metadata.getClusterId(), checks.getTransactionId(groupId, description));
      if (description.producerGroup().equals(producerGroup)
          && credits.tryAcquireCredit(transactionId)) {
        queuedChecks.add(
            new Check(
                transactionId,
                toOpenTransaction(transactionId, description, /* keyUnreadable= */ false),
                groupId,
                credits));
      }
    }
    startChecks();
  }

  private void loadMetadata() {
    if (!stopped) {
      cluster
          .getMetadataCache()
          .loadAny(
              cluster.getRequestTimeout(),
              Callback.of(metadata -> grantCredits(), failure -> loadMetadata()));
    }
  }

  private boolean grantCredits() {
    if (stopped) {
      return false;
    }
    ClusterMetadata metadata = cluster.getMetadataCache().getMetadata();
    metadata.getGroups().stream()
        .filter(group -> isCheckedGroup.test(group.groupId()))
        .forEach(group -> getCredits(metadata, group.groupId()).sendGrantIfDue());
    return true;
  }

  /** Twice the concurrency keeps all handlers busy during the round trip of a grant. */
  private CheckCredits getCredits(ClusterMetadata metadata, int groupId) {
    int limit = Math.max(MIN_CREDITS_PER_GROUP, 2 * concurrency / metadata.getGroups().size());
    return creditsByGroup.computeIfAbsent(
        groupId, id -> new CheckCredits(cluster, id, producerGroup, limit, this::getMinCredits));
  }

  /** Slow checks that use up a group's share must not stop its others while slots are free. */
  private int getMinCredits() {
    return Math.min(MIN_CREDITS_PER_GROUP, concurrency - runningCount);
  }

  public static OpenTransaction toOpenTransaction(
      MessageId transactionId, TransactionDescription description, boolean keyUnreadable) {
    return new OpenTransaction(
        transactionId.toString(),
        description.producerGroup(),
        description.topic(),
        description.key(),
        description.messageCount(),
        description.preparedAtMs(),
        description.checkCount(),
        description.waitingCount(),
        keyUnreadable);
  }

  private void startChecks() {
    while (!stopped && runningCount < concurrency && !queuedChecks.isEmpty()) {
      Check check = queuedChecks.remove();
      runningCount++;
      var unused =
          checker
              .startCheck(check.transaction())
              .whenComplete(
                  (state, failure) -> runtime.execute(() -> finishCheck(check, state, failure)));
    }
  }

  private void finishCheck(
      Check check, @Nullable TransactionState state, @Nullable Throwable failure) {
    runningCount--;
    if (stopped) {
      return;
    }
    if (failure != null) {
      logFailure(check, failure);
    } else if (state != TransactionState.UNKNOWN) {
      sendDecision(check, state == TransactionState.COMMITTED);
    }
    check.credits().releaseCredit(check.transactionId());
    if (isCheckedGroup.test(check.groupId())) {
      check.credits().sendGrantIfDue();
    }
    startChecks();
  }

  /** A decision that is lost needs no handling, because the broker checks again. */
  private void sendDecision(Check check, boolean commit) {
    var unused =
        decider
            .decideTransaction(check.transactionId(), commit)
            .whenComplete(
                (result, failure) -> {
                  if (failure != null
                      && failure.getCause() instanceof TransactionConflictException conflict) {
                    LOGGER.error(
                        "The checker of producer group {} contradicts the broker: {}",
                        producerGroup,
                        conflict.getMessage());
                  }
                });
  }

  /** A database outage fails every check, so warnings are rate-limited. */
  private void logFailure(Check check, Throwable failure) {
    long nowNanos = runtime.getClock().getMonotonicNanos();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOGGER.warn(
          "The check of transaction {} of producer group {} failed and will be repeated",
          check.transactionId(),
          producerGroup,
          failure.getCause());
    }
  }
}
