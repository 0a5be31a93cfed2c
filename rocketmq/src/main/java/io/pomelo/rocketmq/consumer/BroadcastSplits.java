package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.LocalTopic;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.QueueAncestry;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.rocketmq.session.ConsumerData;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries one connection's broadcast consumer across the splits of a topic on one broker.
 *
 * <p>The consumer passes no offset below a queue's last split until it has started the other
 * children. Its offset in the parent, up to the split, is therefore where it has to start a child,
 * and that holds after a restart of the client or the node too. A lite-pull consumer stores only
 * offsets that it has polled, so it must also have committed in each child that has given it a
 * message.
 */
final class BroadcastSplits {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Half of the time for which a lite-pull consumer waits for a response. */
  private static final long MAX_CORRECTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Four times the default interval of route queries and of heartbeats. */
  private static final long MAX_PARENT_WAIT_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** Set on a group's retry topic once a consumer has passed a child in which it has no offset. */
  private static final String WAIVER_ATTRIBUTE = "uncommitted-children";

  /** The pulls of one queue with one hash range. */
  private static final class Visit {
    private final HashRange hashRange;
    private final long startNanos;
    private @Nullable CompletableFuture<QueueAncestry> ancestry;

    /** Where the first pull began, after its correction. */
    private OptionalLong firstOffset = OptionalLong.empty();

    private boolean hasStartedChildren;

    // In a queue's first visit, these describe a lite-pull consumer's pulls, until a restart would
    // skip no inherited message.
    private int parentIndex = QueueAncestry.NO_PARENT;
    private boolean hasMessage;
    private boolean hasBufferedInherited;
    private boolean survivesRestart;

    private Visit(HashRange hashRange, long startNanos) {
      this.hashRange = hashRange;
      this.startNanos = startNanos;
    }
  }

  private final Gateway gateway;

  /** By queue index, oldest first. */
  private final Map<Integer, List<Visit>> visitsByIndex = new HashMap<>();

  private final BitSet startedNumbers = new BitSet();
  private boolean isAwaitingReport;

  BroadcastSplits(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Returns the ancestry of the pull's queue, which is loaded once for each hash range. */
  CompletableFuture<QueueAncestry> loadAncestry(Pull pull) {
    Visit visit = getVisit(pull.getQueue());
    if (visit.ancestry == null || visit.ancestry.isCompletedExceptionally()) {
      visit.ancestry = fetchAncestry(pull.getQueue(), pull.getArrivalNanos());
    }
    return visit.ancestry;
  }

  /** A leader that has yet to apply a split does not know its offset. */
  private CompletableFuture<QueueAncestry> fetchAncestry(LocalQueue queue, long startNanos) {
    return gateway
        .readOffsets(queue, "")
        .thenCompose(
            state ->
                state.hashRange() == null
                        || state.hashRange().end() <= queue.metadata().hashRange().end()
                    ? CompletableFuture.completedFuture(state.ancestry())
                    : pollAgain(
                        startNanos,
                        "the leader has not applied the queue's split",
                        () -> fetchAncestry(queue, startNanos)));
  }

  /**
   * Notes the corrected offset of {@code pull}, and defers it if it would pass a child's messages.
   */
  void admitPull(Pull pull, QueueAncestry ancestry) {
    LocalQueue queue = pull.getQueue();
    Visit visit = getVisit(queue);
    if (visit.firstOffset.isEmpty()) {
      visit.firstOffset = OptionalLong.of(pull.getOffset());
      startedNumbers.set(queue.getNumber());
    }
    Visit firstVisit = getFirstVisit(queue);
    if (pull.isLitePull() && !firstVisit.survivesRestart) {
      recordLitePull(firstVisit, pull, ancestry);
    }
    if (visit.hasStartedChildren
        || pull.getOffset() >= ancestry.lastSplitOffset()
        || !readsAllQueues(pull)) {
      return;
    }
    boolean isOverdue = gateway.getMonotonicNanos() - visit.startNanos > MAX_PARENT_WAIT_NANOS;
    // A client without a heartbeat may be a tool that reads one queue.
    visit.hasStartedChildren =
        (isOverdue && pull.getSession().findConsumer(pull.getGroup()) == null)
            || (gateway.getQueues().getTopicOf(queue).getQueues().stream()
                    .allMatch(other -> startedNumbers.get(other.getNumber()))
                && (!pull.isLitePull() || checkCommits(pull, isOverdue)));
    if (!visit.hasStartedChildren) {
      pull.deferTo(pull.getOffset(), POLL_INTERVAL);
    }
  }

  private static void recordLitePull(Visit visit, Pull pull, QueueAncestry ancestry) {
    long endOffset = ancestry.inheritedEndOffset();
    visit.parentIndex = ancestry.parentIndex();
    // The client buffers a response before it pulls again.
    visit.hasBufferedInherited = visit.hasMessage && pull.getOffset() >= endOffset;
    visit.survivesRestart = !visit.hasMessage && pull.getOffset() >= endOffset;
    var _ =
        pull.thenRun(
            () -> {
              visit.hasMessage |= pull.getDeliveredEndOffset() > 0;
              visit.survivesRestart |= !visit.hasMessage && pull.getOffset() >= endOffset;
            });
  }

  /**
   * Returns whether a restart of the lite-pull consumer would skip nothing in the children of the
   * pull's queue, and otherwise asks it for its offsets. A 4.x client reports none, so it suffices
   * that it has buffered all inherited messages: the application polls them before any later
   * response, and with {@code autoCommit} a polled message is consumed. {@link #startChild} covers
   * an application without {@code autoCommit}.
   *
   * @param isOverdue whether the buffered messages also suffice if the parent has no offset, since
   *     the application may never commit
   */
  private boolean checkCommits(Pull pull, boolean isOverdue) {
    LocalQueue parent = pull.getQueue();
    Map<MessageQueue, Visit> children = new HashMap<>();
    for (LocalQueue queue : gateway.getQueues().getTopicOf(parent).getQueues()) {
      Visit visit = getFirstVisit(queue);
      if (visit.parentIndex == parent.metadata().index() && !visit.survivesRestart) {
        children.put(queue.toMessageQueue(), visit);
      }
    }
    if (!children.isEmpty() && !isAwaitingReport) {
      isAwaitingReport = true;
      var _ =
          ConsumerReport.fetchOffsets(pull.getSession(), pull.getGroup(), parent.topic().name())
              .thenCompose(
                  offsets -> {
                    children.forEach(
                        (name, visit) ->
                            visit.survivesRestart |=
                                offsets.getOrDefault(name, 0L) > 0
                                    || (visit.hasBufferedInherited && !offsets.containsKey(name)));
                    return isOverdue && offsets.getOrDefault(parent.toMessageQueue(), 0L) == 0
                        ? waiveCommits(pull.getGroup(), children.values())
                        : CompletableFuture.allOf();
                  })
              .whenComplete((_, _) -> isAwaitingReport = false);
    }
    return children.isEmpty();
  }

  /** Releases the parent only after the metadata has recorded that for later processes. */
  private CompletableFuture<Void> waiveCommits(String group, Collection<Visit> children) {
    return children.stream().allMatch(visit -> visit.survivesRestart)
        ? CompletableFuture.allOf()
        : gateway
            .storeAttributes(TopicNames.getRetryTopic(group), Map.of(WAIVER_ATTRIBUTE, "true"))
            .thenRun(
                () ->
                    children.forEach(visit -> visit.survivesRestart |= visit.hasBufferedInherited));
  }

  private static boolean readsAllQueues(Pull pull) {
    ConsumerData consumer = pull.getSession().findConsumer(pull.getGroup());
    return pull.isFromPushConsumer()
        || (pull.isLitePull()
            && (consumer == null
                || consumer.subscriptionTable().containsKey(pull.getQueue().topic().name())));
  }

  /**
   * Starts the pull's queue where the consumer has ceased to get its keys from the parent. A push
   * consumer stores that offset first, so that it survives a restart.
   */
  CompletableFuture<Void> startChild(Pull pull, QueueAncestry ancestry) {
    LocalTopic topic = gateway.getQueues().getTopicOf(pull.getQueue());
    LocalQueue parent =
        topic.getQueues().stream()
            .filter(queue -> queue.metadata().index() == ancestry.parentIndex())
            .findAny()
            .orElse(null);
    CompletableFuture<Long> start =
        parent == null || ancestry.inheritedEndOffset() == 0
            ? CompletableFuture.completedFuture(0L)
            : awaitParentOffset(pull, parent)
                .thenApply(offset -> Math.min(offset, ancestry.inheritedEndOffset()))
                .thenCompose(
                    offset -> awaitParentBuffer(pull, parent, offset).thenApply(_ -> offset))
                .thenCompose(
                    offset ->
                        mayHavePassedChild(pull, parent)
                            .thenApply(mayHave -> mayHave ? 0 : offset));
    return start.thenAccept(
        offset -> {
          if (offset > pull.getOffset()
              || (pull.isFromPushConsumer() && ancestry.inheritedEndOffset() > 0)) {
            pull.deferTo(offset, Duration.ZERO);
          } else {
            pull.rewindTo(offset);
          }
        });
  }

  /**
   * Returns whether an earlier process can have committed in {@code parent} and not in the pull's
   * queue. It cannot if this connection has pulled the parent before the split.
   */
  private CompletableFuture<Boolean> mayHavePassedChild(Pull pull, LocalQueue parent) {
    long firstHash = pull.getQueue().metadata().hashRange().start();
    if (!pull.isLitePull()
        || visitsByIndex.getOrDefault(parent.metadata().index(), List.of()).stream()
            .anyMatch(visit -> visit.hashRange.contains(firstHash))) {
      return CompletableFuture.completedFuture(false);
    }
    String retryTopic = TopicNames.getRetryTopic(pull.getGroup());
    return gateway.getMetadata().getAttributes().getValues(retryTopic).containsKey(WAIVER_ATTRIBUTE)
        ? CompletableFuture.completedFuture(true)
        : ConsumerReport.hidesManualCommits(pull.getSession(), pull.getGroup());
  }

  /** Returns 0, which skips nothing, for a consumer that does not read the parent. */
  private CompletableFuture<Long> awaitParentOffset(Pull pull, LocalQueue parent) {
    List<Visit> visits = visitsByIndex.getOrDefault(parent.metadata().index(), List.of());
    long firstHash = pull.getQueue().metadata().hashRange().start();
    for (Visit visit : visits) {
      if (!visit.hashRange.contains(firstHash) && visit.firstOffset.isPresent()) {
        return CompletableFuture.completedFuture(visit.firstOffset.getAsLong());
      }
    }
    return visits.isEmpty() && hasTimedOut(pull.getArrivalNanos())
        ? CompletableFuture.completedFuture(0L)
        : pollAgain(
            pull.getArrivalNanos(),
            "the consumer has not pulled queue " + parent.getNumber() + " since its split",
            () -> awaitParentOffset(pull, parent));
  }

  /** The parent's buffer can have earlier messages of the child's keys. */
  private CompletableFuture<Void> awaitParentBuffer(Pull pull, LocalQueue parent, long offset) {
    if (!pull.isFromPushConsumer() || offset == 0) {
      return CompletableFuture.allOf();
    }
    return ConsumerReport.fetchOffsets(pull.getSession(), pull.getGroup(), parent.topic().name())
        .thenCombine(
            gateway.getOffsetBases().loadBase(parent),
            (offsets, base) ->
                offsets.getOrDefault(parent.toMessageQueue(), Long.MAX_VALUE) >= base + offset)
        .thenCompose(
            isFinished ->
                isFinished
                    ? CompletableFuture.allOf()
                    : pollAgain(
                        pull.getArrivalNanos(),
                        "the consumer is still handling messages from before the split of queue "
                            + parent.getNumber(),
                        () -> awaitParentBuffer(pull, parent, offset)));
  }

  /** After a timeout, the client repeats its pull. */
  private <T> CompletableFuture<T> pollAgain(
      long startNanos, String cause, Supplier<CompletableFuture<T>> step) {
    return hasTimedOut(startNanos)
        ? CompletableFuture.failedFuture(new PomeloException(ErrorCode.METADATA_STALE, cause))
        : gateway.waitFor(POLL_INTERVAL).thenCompose(_ -> step.get());
  }

  private boolean hasTimedOut(long startNanos) {
    return gateway.getMonotonicNanos() - startNanos > MAX_CORRECTION_NANOS;
  }

  private Visit getFirstVisit(LocalQueue startedQueue) {
    return Objects.requireNonNull(visitsByIndex.get(startedQueue.metadata().index())).getFirst();
  }

  /** Returns the latest visit, or a new one if {@code queue} has been split since. */
  private Visit getVisit(LocalQueue queue) {
    List<Visit> visits =
        visitsByIndex.computeIfAbsent(queue.metadata().index(), _ -> new ArrayList<>(1));
    if (visits.isEmpty() || queue.metadata().hashRange().end() < visits.getLast().hashRange.end()) {
      visits.add(new Visit(queue.metadata().hashRange(), gateway.getMonotonicNanos()));
    }
    return visits.getLast();
  }
}
