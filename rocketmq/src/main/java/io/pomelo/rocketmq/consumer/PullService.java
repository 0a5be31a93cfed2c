package io.pomelo.rocketmq.consumer;

import io.pomelo.client.cluster.RequestException;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.rocketmq.cluster.ConcurrencyLimit;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.LocalQueue;
import io.pomelo.rocketmq.cluster.LocatedMessage;
import io.pomelo.rocketmq.cluster.MessageReader;
import io.pomelo.rocketmq.cluster.MessageReader.FetchedRange;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.SessionRegistry;
import io.pomelo.rocketmq.session.TopicFilter;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Serves pulls from the {@link PullCache}, or else from the local replica after the leader has
 * confirmed their offset. A client adopts whatever offset a response names, so only the leader's
 * answer may declare one invalid.
 */
final class PullService {
  private static final int COMMIT_OFFSET_FLAG = 1;
  private static final int MAX_CONCURRENT_READS = 64;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** The share of the cache's size that allows for one more unanswered pull. */
  private static final int CACHE_BYTES_PER_PULL = 64;

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final MessageReader reader;
  private final OffsetService offsets;
  private final long maxPullCount;
  private final PullCache tails;
  private final PullTimeouts timeouts;
  private final PullFilters filters = new PullFilters();
  private final ConcurrencyLimit uncachedReads = new ConcurrencyLimit(MAX_CONCURRENT_READS);
  private int pullCount;

  PullService(
      Gateway gateway,
      SessionRegistry sessions,
      MessageReader reader,
      OffsetService offsets,
      long cacheBytes) {
    this.gateway = gateway;
    this.sessions = sessions;
    this.reader = reader;
    this.offsets = offsets;
    maxPullCount = cacheBytes / CACHE_BYTES_PER_PULL;
    tails = new PullCache(gateway, cacheBytes, this::servePull, this::retryPull);
    timeouts = new PullTimeouts(gateway.getRuntime(), this::endWait);
  }

  void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerHandler(RequestCode.PULL_MESSAGE, this::handlePull);
    dispatcher.registerHandler(RequestCode.LITE_PULL_MESSAGE, this::handlePull);
  }

  /** Serves the queue's waiting pulls again, which announces a reset to them. */
  void wakePulls(int queueId) {
    QueueTail tail = tails.findTail(queueId);
    if (tail != null) {
      tail.takeWaitingPulls().forEach(this::servePull);
    }
  }

  private CompletableFuture<RemotingResponse> handlePull(RemotingRequest request) {
    if (pullCount >= maxPullCount) {
      throw new RemotingException(
          ResponseCode.SERVICE_NOT_AVAILABLE,
          "the node has reached its memory-budget's limit of "
              + maxPullCount
              + " unanswered pulls");
    }
    ClientSession session = sessions.getSession(request);
    pullCount++;
    return gateway
        .loadMetadataWithTopic(request.getTopic())
        .thenCompose(_ -> startPull(request, session))
        .whenComplete((_, _) -> pullCount--);
  }

  private CompletableFuture<RemotingResponse> startPull(
      RemotingRequest request, ClientSession session) {
    LocalQueue queue = gateway.findQueue(request);
    if (queue == null) {
      return Pull.answerForRemovedQueue(request, gateway.getRuntime());
    }
    Pull pull =
        new Pull(
            request, session, queue, filters.createLookup(request), gateway.getMonotonicNanos());
    offsets.recordPull(
        pull,
        (request.getInt("sysFlag", 0) & COMMIT_OFFSET_FLAG) == 0
            ? -1
            : request.getLong("commitOffset"));
    servePull(pull);
    return pull.getResponse().whenComplete((_, _) -> timeouts.removePull(pull));
  }

  /** Takes the next step of a pull, which is in no tail and has no read or retry pending. */
  private void servePull(Pull pull) {
    try {
      if (tryServeWithoutReading(pull)) {
        return;
      }
      QueueTail tail = tails.findTail(pull.getQueue().getQueueId());
      // A pull that does not wait asks the leader before it reports that there is nothing new.
      if (tail != null
          && tail.coversOffset(pull.getOffset())
          && (pull.getWaitMs() > 0 || pull.getOffset() < tail.getEndOffset())) {
        readTail(pull, tail);
      } else {
        var _ =
            uncachedReads
                .submitOperation(() -> readUncached(pull))
                .whenComplete(
                    (_, failure) -> {
                      if (failure != null) {
                        handleFailure(pull, RequestDispatcher.unwrapFailure(failure));
                      }
                    });
      }
    } catch (RuntimeException e) {
      handleFailure(pull, e);
    }
  }

  /** Handles a closed or congested connection and a reset, and returns false if there is none. */
  private boolean tryServeWithoutReading(Pull pull) {
    RemotingConnection connection = pull.getSession().getConnection();
    if (!connection.isOpen()) {
      pull.getResponse().complete(RemotingResponse.EMPTY);
      return true;
    }
    if (!connection.isWritable()) {
      connection.runWhenWritable(() -> servePull(pull));
      return true;
    }
    OptionalLong resetOffset = offsets.takeResetOffset(pull);
    resetOffset.ifPresent(offset -> pull.sendOffsetMoved(offset, 0, offset));
    return resetOffset.isPresent();
  }

  private void readTail(Pull pull, QueueTail tail) {
    pull.examineMessages(tail.getMessagesFrom(pull.getOffset()), tail.getEndOffset());
    if (pull.hasMessages() || pull.getOffset() < tail.getEndOffset() || timeouts.hasExpired(pull)) {
      pull.sendMessages(tail.getMinOffset(), tail.getEndOffset());
    } else {
      tail.addWaitingPull(pull);
      timeouts.addPull(pull);
    }
  }

  private CompletableFuture<Void> readUncached(Pull pull) {
    if (tryServeWithoutReading(pull)) {
      return CompletableFuture.allOf();
    }
    return gateway
        .readOffsets(pull.getQueue(), pull.getGroup())
        .thenCompose(
            response -> {
              QueueDescription queueOffsets = response.offsets();
              long offset = pull.getOffset();
              if (offset < queueOffsets.endOffset()) {
                int count =
                    pull.getFilter().equals(TopicFilter.ALL)
                        ? pull.getMaxCount()
                        : Pull.MAX_EXAMINED_COUNT;
                long endOffset = Math.max(offset, queueOffsets.startOffset()) + count;
                return reader
                    .fetchRange(pull.getQueue(), offset, endOffset, pull.getMaxBytes())
                    .thenAccept(range -> finishFetch(pull, range, queueOffsets));
              }
              if (offset > queueOffsets.endOffset()) {
                // The offset belongs to an earlier queue with this number. The group's own skips
                // nothing.
                pull.sendOffsetMoved(
                    queueOffsets.watermark() == QueueDescription.NO_SUBSCRIPTION
                        ? queueOffsets.endOffset()
                        : queueOffsets.watermark(),
                    queueOffsets.startOffset(),
                    queueOffsets.endOffset());
              } else if (timeouts.hasExpired(pull)) {
                pull.sendMessages(queueOffsets.startOffset(), queueOffsets.endOffset());
              } else {
                tails.followQueue(pull.getQueue(), queueOffsets);
                servePull(pull);
              }
              return CompletableFuture.allOf();
            });
  }

  private void finishFetch(Pull pull, FetchedRange range, QueueDescription queueOffsets) {
    if (range.endOffset() == pull.getOffset()) {
      throw new RequestException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the node has not yet applied offset " + pull.getOffset(),
          false);
    }
    pull.examineMessages(
        range.messages().stream().map(LocatedMessage::encodeMessage).toList(), range.endOffset());
    pull.sendMessages(queueOffsets.startOffset(), queueOffsets.endOffset());
  }

  /**
   * An error makes a client pause for 1 to 3 s, so a failure that may pass sooner is retried here.
   */
  private void handleFailure(Pull pull, Throwable failure) {
    long ageNanos = gateway.getMonotonicNanos() - pull.getArrivalNanos();
    if (failure instanceof RequestException e
        && e.isRetryable()
        && (!timeouts.hasExpired(pull)
            || ageNanos < gateway.getCluster().getRequestTimeout().toNanos())) {
      retryPull(pull);
    } else {
      pull.getResponse().completeExceptionally(failure);
    }
  }

  private void retryPull(Pull pull) {
    gateway.getRuntime().schedule(RETRY_DELAY, () -> servePull(pull));
  }

  private void endWait(Pull pull) {
    QueueTail tail = tails.findTail(pull.getQueue().getQueueId());
    if (tail != null && tail.removeWaitingPull(pull)) {
      servePull(pull);
    }
  }
}
