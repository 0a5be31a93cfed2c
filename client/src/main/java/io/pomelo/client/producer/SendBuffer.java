package io.pomelo.client.producer;

import io.pomelo.client.ProducerOptions;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.GroupOutages;
import io.pomelo.client.cluster.MetadataCache;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.client.producer.BatchQueue.Demand;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.producer.BatchLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The untransmitted sends of one producer, and the only state that calling threads share with the
 * event loop. One lock guards it, and the order in which sends acquire that lock is their order.
 */
final class SendBuffer {
  private static final long MIN_QUEUE_BYTES = 1 << 20;

  /** A send with at most this much time left fails with the lookup that it has waited for. */
  private static final long LOOKUP_DEADLINE_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ClientRuntime runtime;
  private final MetadataCache metadataCache;
  private final ProducerOptions options;
  private final IntConsumer sessionNotifier;
  private final ReentrantLock lock = new ReentrantLock();
  private final Map<Integer, BatchQueue> queues = new HashMap<>();
  private final UnroutedQueue unroutedQueue = new UnroutedQueue(lock.newCondition());
  private final GroupOutages groupOutages;
  private final long createdAtNanos;
  private final Route route;
  private final RoutingLayout layout = new RoutingLayout();
  private @Nullable FailureSet unreportedFailures;
  private long callCount;
  private boolean lookupRunning;
  private boolean closed;

  /** {@code sessionNotifier} gets, on the event loop, a group id whose demand is satisfied. */
  SendBuffer(ClusterClient cluster, ProducerOptions options, IntConsumer sessionNotifier) {
    this.options = options;
    this.sessionNotifier = sessionNotifier;
    runtime = cluster.getRuntime();
    metadataCache = cluster.getMetadataCache();
    groupOutages = cluster.getGroupOutages();
    createdAtNanos = runtime.getClock().getMonotonicNanos();
    route = new Route(createdAtNanos, this::isGroupAvailable);
  }

  /** An outage that preceded this producer counts toward a tolerance, which would else restart. */
  private boolean isGroupAvailable(int groupId, long toleranceNanos) {
    long nowNanos = runtime.getClock().getMonotonicNanos();
    long sinceNanos = nowNanos - toleranceNanos;
    return !getQueue(groupId).isGroupFailingSince(sinceNanos)
        && !(toleranceNanos > 0
            && groupOutages.isFailingSince(groupId, sinceNanos, nowNanos)
            && groupOutages.isFailingSince(groupId, createdAtNanos, nowNanos));
  }

  /** Queues {@code send} or fails it. Any thread may call this, and may wait for capacity. */
  void addSend(PendingSend send) {
    Runnable notification = null;
    lock.lock();
    try {
      send.checkLimits();
      notification = admitSend(send);
    } catch (PomeloException e) {
      // The caller has not seen the future yet, so no callback runs under the lock.
      send.setRefusal(e);
      send.reportFailure();
    } finally {
      lock.unlock();
    }
    // Waking the event loop is a system call, which is too slow to make under the lock.
    if (notification != null) {
      runtime.execute(notification);
    }
  }

  /** Refuses further and blocked sends. Any thread may call this. */
  void close() {
    runLocked(
        () -> {
          closed = true;
          queues.values().forEach(SendQueue::wakeBlockedThreads);
          unroutedQueue.wakeBlockedThreads();
        });
  }

  void collectSends(List<PendingSend> target) {
    runLocked(
        () -> {
          queues.values().forEach(queue -> queue.collectSends(target));
          unroutedQueue.collectSends(target);
        });
  }

  /** Returns whether the group has a batch. If not, its next send notifies the session. */
  boolean hasBatch(int groupId) {
    return callLocked(() -> getQueue(groupId).checkDemand(Demand.ANY_BATCH));
  }

  /** Takes the group's first batch if it satisfies {@code demand}, and notifies later if not. */
  Optional<Batch> takeBatch(int groupId, Demand demand, BatchLimit limit) {
    return callLocked(
        () -> {
          BatchQueue queue = getQueue(groupId);
          return !layout.isOutdated(groupId) && queue.checkDemand(demand)
              ? Optional.of(queue.takeBatch(limit))
              : Optional.empty();
        });
  }

  List<PendingSend> takeExpiredSends(int groupId, long timeNanos) {
    return callLocked(() -> getQueue(groupId).takeExpiredSends(timeNanos));
  }

  /** Removes and returns the group's sends whose senders have stopped waiting. */
  List<PendingSend> takeAbandonedSends(int groupId) {
    List<PendingSend> sends = new ArrayList<>();
    runLocked(() -> getQueue(groupId).removeSends(send -> send.isAbandoned() && sends.add(send)));
    return sends;
  }

  void returnBatch(int groupId, Batch batch) {
    runLocked(() -> getQueue(groupId).returnBatch(batch));
  }

  /** Frees the records and the buffer capacity of a taken batch. */
  void releaseBatch(int groupId, Batch batch) {
    batch.releaseRecords();
    runLocked(() -> getQueue(groupId).releaseBytes(batch.getBufferBytes()));
  }

  /** Sets whether messages without a key avoid the group. */
  void setGroupFailing(int groupId, boolean failing, long sinceNanos) {
    runLocked(() -> getQueue(groupId).setGroupFailing(failing, sinceNanos));
  }

  /**
   * Reports {@code failedSends}, and fails the later sends of their keys. The group must have no
   * batch in flight, so that all of those are still in this buffer.
   */
  void failSends(int groupId, List<PendingSend> failedSends) {
    collectAndReportFailures(
        failures -> {
          failedSends.forEach(failures::addSend);
          getQueue(groupId).removeSends(failures::addIfSuccessor);
          failWaitingSuccessors(failures);
        });
  }

  /** Returns whether the group must transmit nothing more before {@link #rerouteSends}. */
  boolean isOutdated(int groupId) {
    return !layout.isSettledAt(metadataCache.getMetadata())
        && callLocked(
            () -> {
              updateLayout();
              return layout.isOutdated(groupId);
            });
  }

  /**
   * Routes all sends of a group again, in call order, starting with those of {@code returnedSends}
   * that failed only because of a move. The other failures are reported. The group must have no
   * batch in flight.
   */
  void rerouteSends(int groupId, List<PendingSend> returnedSends) {
    collectAndReportFailures(
        failures -> {
          List<PendingSend> sends = new ArrayList<>(returnedSends);
          getQueue(groupId).removeSends(sends::add);
          updateLayout();
          layout.markCurrent(groupId);
          sends.forEach(send -> rerouteSend(send, failures));
          failWaitingSuccessors(failures);
        });
  }

  private void rerouteSend(PendingSend send, FailureSet failures) {
    // A rejected transaction also rejects the later sends of its keys in queues that are still
    // open.
    if (send.isRejectedWith(ErrorCode.QUEUE_SEALED)
        || send.isRejectedWith(ErrorCode.PREDECESSOR_REJECTED)) {
      send.setFailure(null);
    }
    if (send.getFailure() != null) {
      failures.addSend(send);
      return;
    }
    try {
      if (!failures.addIfSuccessor(send)) {
        // A send that expires in flight would fail all others in flight to its new group.
        if (send.getDeadlineNanos() - runtime.getClock().getMonotonicNanos()
            < options.sendTimeout().toNanos() / 10) {
          throw new PomeloException(
              ErrorCode.TIMEOUT, "the send timed out while its queue was being moved");
        }
        routeWaitingSend(send);
      }
    } catch (PomeloException e) {
      send.setRefusal(e);
      failures.addSend(send);
    }
  }

  /** Queues a send that was admitted earlier, whatever the capacity. */
  private void routeWaitingSend(PendingSend send) {
    Runnable notification = encodeRoutedSend(send, routeSend(send));
    if (notification != null) {
      runtime.execute(notification);
    }
  }

  /**
   * A blocked send may still wait for the group that its key has just left, and a transaction with
   * an outdated group that only another of its keys has used.
   */
  private void failWaitingSuccessors(FailureSet failures) {
    queues.forEach(
        (groupId, queue) -> {
          if (layout.isOutdated(groupId)) {
            queue.removeSends(failures::addIfSuccessor);
          }
        });
    queues.values().forEach(queue -> queue.failBlockedSuccessors(failures));
    unroutedQueue.failSuccessors(failures);
  }

  /** Switches to the cached metadata if that is newer, and returns the metadata in use. */
  private ClusterMetadata updateLayout() {
    ClusterMetadata latest = metadataCache.getMetadata();
    if (!latest.equals(layout.getMetadata())) {
      for (int groupId : layout.switchTo(latest, queues.keySet())) {
        runtime.execute(() -> sessionNotifier.accept(groupId));
      }
    }
    return latest;
  }

  /** Sets {@link #route}, and returns the group whose queue must take {@code send}. */
  private int routeSend(PendingSend send) {
    route.routeMessages(layout.getMetadata(), send.getMessages(), send.getAttempt().callId());
    return layout.selectGroup(send, route.getGroupId());
  }

  /** Returns the task that the event loop must run for the admitted send, if any. */
  private @Nullable Runnable admitSend(PendingSend send) {
    // A blocked send that the event loop has failed is reported there, in call order.
    while (send.getFailure() == null) {
      if (closed) {
        throw new PomeloException(ErrorCode.INVALID_ARGUMENT, "the producer is closed");
      }
      PomeloException refusal =
          unreportedFailures == null ? null : unreportedFailures.findRefusal(send);
      if (refusal != null) {
        throw refusal;
      }
      send.setCallIndex(callCount++);
      ClusterMetadata metadata = updateLayout();
      if (unroutedQueue.sharesTopicWith(send)
          || UnroutedQueue.findMissingTopic(send, metadata) != null) {
        if (checkCapacity(unroutedQueue, options.bufferBytes(), send)) {
          return deferSend(send);
        }
      } else {
        int groupId = routeSend(send);
        if (checkCapacity(
            getQueue(groupId), options.bufferBytes() / metadata.getGroups().size(), send)) {
          return encodeRoutedSend(send, groupId);
        }
      }
    }
    return null;
  }

  /** Returns true if {@code queue} has capacity. Otherwise waits and returns false, or throws. */
  private boolean checkCapacity(SendQueue queue, long shareBytes, PendingSend send) {
    long limitBytes = Math.max(MIN_QUEUE_BYTES, shareBytes);
    if (queue.hasCapacity(limitBytes)) {
      return true;
    }
    long remainingNanos = send.getDeadlineNanos() - runtime.getClock().getMonotonicNanos();
    if (remainingNanos <= 0 || !options.blockWhenFull() || runtime.isEventLoopThread()) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "the producer's buffer for this message has reached its limit of "
              + limitBytes
              + " bytes");
    }
    queue.awaitChange(send, remainingNanos);
    return false;
  }

  private @Nullable Runnable encodeRoutedSend(PendingSend send, int groupId) {
    return getQueue(groupId).addSend(send, route) ? () -> sessionNotifier.accept(groupId) : null;
  }

  private @Nullable Runnable deferSend(PendingSend send) {
    unroutedQueue.addSend(send);
    if (lookupRunning) {
      return null;
    }
    lookupRunning = true;
    return this::startLookup;
  }

  private void startLookup() {
    runLocked(
        () -> {
          List<PendingSend> sends = new ArrayList<>();
          unroutedQueue.collectSends(sends);
          lookupRunning = !sends.isEmpty();
          if (lookupRunning) {
            long timeoutNanos =
                sends.get(0).getDeadlineNanos() - runtime.getClock().getMonotonicNanos();
            metadataCache.loadTopics(
                unroutedQueue.copyTopics(),
                Duration.ofNanos(timeoutNanos),
                Callback.of(
                    metadata -> routeDeferredSends(new HashSet<>(sends)),
                    this::expireDeferredSends));
          }
        });
  }

  /** Only a lookup that began after a send was called proves that its topic does not exist. */
  private void routeDeferredSends(Set<PendingSend> sendsBeforeLookup) {
    finishLookup(
        send -> {
          if (UnroutedQueue.findMissingTopic(send, updateLayout()) == null
              ? unroutedQueue.sharesTopicWith(send)
              : !sendsBeforeLookup.contains(send)) {
            return false;
          }
          routeWaitingSend(send);
          return true;
        });
  }

  /** A lookup that fails for one topic may have found the others. */
  private void expireDeferredSends(RequestException lookupFailure) {
    long nowNanos = runtime.getClock().getMonotonicNanos();
    finishLookup(
        send -> {
          if (UnroutedQueue.findMissingTopic(send, updateLayout()) == null
              && !unroutedQueue.sharesTopicWith(send)) {
            routeWaitingSend(send);
            return true;
          }
          if (lookupFailure.isDenial()
              || send.getDeadlineNanos() - nowNanos <= LOOKUP_DEADLINE_TOLERANCE_NANOS) {
            throw lookupFailure;
          }
          return false;
        });
  }

  /** {@code tryRoute} returns whether it has routed a deferred send, or throws to refuse it. */
  private void finishLookup(Predicate<PendingSend> tryRoute) {
    collectAndReportFailures(
        failures -> {
          unroutedQueue.removeSends(
              send -> {
                try {
                  return failures.addIfSuccessor(send) || tryRoute.test(send);
                } catch (PomeloException e) {
                  send.setRefusal(e);
                  failures.addSend(send);
                  return true;
                }
              });
          unroutedQueue.failBlockedSuccessors(failures);
        });
    startLookup();
  }

  private void collectAndReportFailures(Consumer<FailureSet> collector) {
    FailureSet failures = new FailureSet();
    runLocked(
        () -> {
          collector.accept(failures);
          unreportedFailures = failures;
        });
    failures.reportFailures();
    runLocked(() -> unreportedFailures = null);
  }

  private BatchQueue getQueue(int groupId) {
    BatchQueue queue = queues.get(groupId);
    if (queue == null) {
      queue = new BatchQueue(lock.newCondition(), runtime.getAllocator());
      queues.put(groupId, queue);
    }
    return queue;
  }

  private void runLocked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  private <T> T callLocked(Supplier<T> action) {
    lock.lock();
    try {
      return action.get();
    } finally {
      lock.unlock();
    }
  }
}
