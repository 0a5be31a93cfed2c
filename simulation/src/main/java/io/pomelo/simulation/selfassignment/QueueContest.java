package io.pomelo.simulation.selfassignment;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.GetOffsetsRequest;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.simulation.cluster.ReplicaGroup;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.network.Host;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holders that compete for one queue with random requests. Some requests are delayed, as in a
 * paused node that forwards them, and holders sometimes crash without releasing their lock.
 */
final class QueueContest {
  private static final String CONSUMER_GROUP = "self-assigned";
  private static final int HOLDER_COUNT = 3;
  private static final long MAX_STEP_DELAY_NANOS = 200 * Kernel.MILLISECOND;
  private static final long MAX_FORWARDING_DELAY_NANOS = 3 * Kernel.SECOND;
  private static final double DELAYED_SHARE = 0.15;
  private static final double REWIND_SHARE = 0.3;

  private final Kernel kernel;
  private final SeededRandom random;
  private final Host host;
  private final EventLoop eventLoop;
  private final ReplicaGroup group;
  private final QueueMetadata queue;
  private final int endOffset;
  private final QueueHistory history;

  private final double crashShare;
  private long firstHolderId = 1;
  private int sequence;
  private boolean isEnding;
  private boolean isFinished;

  QueueContest(
      Kernel kernel,
      Host host,
      EventLoop eventLoop,
      ReplicaGroup group,
      QueueMetadata queue,
      int endOffset) {
    this.kernel = kernel;
    this.host = host;
    this.eventLoop = eventLoop;
    this.group = group;
    this.queue = queue;
    this.endOffset = endOffset;

    random = kernel.getRandom();
    history = new QueueHistory(kernel);
    crashShare = random.nextBoolean() ? 0 : 0.01;
  }

  void scheduleStep() {
    eventLoop.getProcess().scheduleTask(random.nextLong(MAX_STEP_DELAY_NANOS), this::runStep);
  }

  /** Crashes all holders. A new one must then get the lock, and read the last offset. */
  void endContest() {
    isEnding = true;
    firstHolderId += HOLDER_COUNT;
  }

  boolean isFinished() {
    return isFinished;
  }

  private void runStep() {
    if (isFinished) {
      return;
    }
    scheduleStep();
    if (isEnding) {
      acquireLock(firstHolderId, () -> queryOffset(() -> isFinished = true));
      return;
    }
    if (random.nextBoolean(crashShare)) {
      firstHolderId++;
    }
    long holderId = firstHolderId + random.nextInt(HOLDER_COUNT);
    switch (random.nextInt(4)) {
      case 0 -> acquireLock(holderId, () -> {});
      case 1 -> releaseLock(holderId);
      case 2 -> commitOffset(holderId);
      default -> queryOffset(() -> {});
    }
  }

  private void acquireLock(long holderId, Runnable onGrant) {
    LockQueuesRequest request = createLockRequest(holderId, /* release= */ false);
    long sentNanos = kernel.getTimeNanos();
    sendRequest(
        FrameType.LOCK_QUEUES,
        request,
        response -> {
          if (LockQueuesResponse.decode(response).queueIds().isEmpty()) {
            history.recordRefusal(holderId, sentNanos);
          } else {
            history.recordGrant(holderId, request.sequence(), sentNanos);
            onGrant.run();
          }
        });
  }

  private void releaseLock(long holderId) {
    LockQueuesRequest request = createLockRequest(holderId, /* release= */ true);
    history.startRelease(holderId, request.sequence());
    sendRequest(FrameType.LOCK_QUEUES, request, _ -> {});
  }

  private LockQueuesRequest createLockRequest(long holderId, boolean release) {
    return new LockQueuesRequest(
        CONSUMER_GROUP,
        queue.openedVersion(),
        holderId,
        ++sequence,
        release,
        List.of(queue.queueId()));
  }

  private void commitOffset(long holderId) {
    OffsetCommit content =
        new OffsetCommit(
            queue.queueId(),
            holderId,
            random.nextInt(endOffset + 1),
            random.nextBoolean(REWIND_SHARE),
            false);
    QueueHistory.Commit commit = history.startCommit(content);
    sendRequest(
        FrameType.COMMIT_OFFSETS,
        new CommitOffsetsRequest(CONSUMER_GROUP, queue.openedVersion(), List.of(content)),
        _ -> history.endCommit(commit));
  }

  private void queryOffset(Runnable onAnswer) {
    long sentNanos = kernel.getTimeNanos();
    sendRequest(
        FrameType.GET_OFFSETS,
        new GetOffsetsRequest(CONSUMER_GROUP, queue.openedVersion(), queue.queueId()),
        response -> {
          QueueDescription offsets = GetOffsetsResponse.decode(response).offsets();
          if (offsets.endOffset() != endOffset) {
            kernel.failRun(
                "offsets: the queue ends at " + offsets.endOffset() + ", not at " + endOffset);
          }
          history.recordWatermark(offsets.watermark(), sentNanos);
          onAnswer.run();
        });
  }

  /**
   * Sends most requests to the leader, and the others to any node, which may be a deposed leader.
   */
  private void sendRequest(FrameType type, Encodable body, Consumer<ByteBuf> onResponse) {
    eventLoop
        .getProcess()
        .scheduleTask(
            random.nextBoolean(DELAYED_SHARE) ? random.nextLong(MAX_FORWARDING_DELAY_NANOS) : 0,
            () ->
                SingleRequest.sendRequest(
                    host,
                    eventLoop,
                    group
                        .findLeader()
                        .filter(_ -> random.nextBoolean(0.7))
                        .orElseGet(() -> random.chooseElement(group.getMachines())),
                    type,
                    body,
                    response -> {
                      // The topic is deleted afterward.
                      if (!isFinished) {
                        onResponse.accept(response);
                      }
                    },
                    (_, _) -> {}));
  }
}
