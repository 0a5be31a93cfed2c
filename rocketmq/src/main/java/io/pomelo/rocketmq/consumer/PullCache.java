package io.pomelo.rocketmq.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.NodeListener;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.LocatedMessage;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.consumer.CloseStreamRequest;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.OpenStreamRequest;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.consumer.StreamClosed;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.consumer.UpdateStreamRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.record.MessageRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the queues whose end some consumer has reached, on one delivery stream from a replica of
 * their broker group. Each new message crosses from the replica and is converted once, however many
 * groups pull it, and a pull that finds or awaits it here costs that thread nothing.
 */
final class PullCache implements NodeListener {
  private static final int CREDIT_BYTES = 2 << 20;
  private static final int NO_STREAM = 0;

  /**
   * The precision of pull timeouts, and the least time for which a message or an unused tail is
   * kept. A consumer that keeps up returns much sooner, and older messages would only lengthen
   * young collections.
   */
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(200);

  /** The heap objects of a cached message, besides its bytes. */
  private static final int MESSAGE_OVERHEAD_BYTES = 128;

  /** The memory that the caches of all broker groups share. */
  static final class Budget {
    private long freeBytes;

    Budget(long maxBytes) {
      freeBytes = maxBytes;
    }
  }

  private final Gateway gateway;
  private final MessageReader reader;
  private final int groupId;
  private final Budget budget;
  private final Consumer<Pull> messageListener;
  private final Consumer<Pull> failureListener;
  private final PeriodicTask sweepTask;
  private final Map<Integer, QueueTail> tailsByQueueId = new HashMap<>();

  /** The tail of each cached message, oldest message first. */
  private final ArrayDeque<QueueTail> evictionOrder = new ArrayDeque<>();

  private long cachedBytes;
  private int nodeId;
  private int addedSinceSweepCount;
  private int streamId = NO_STREAM;
  private int lastStreamId;
  private int spentCreditBytes;
  private long sweptMetadataVersion;

  /**
   * A waiting pull goes to {@code messageListener} when its tail grows or its wait ends, or to
   * {@code failureListener} when the stream ends.
   */
  PullCache(
      Gateway gateway,
      MessageReader reader,
      int groupId,
      Budget budget,
      Consumer<Pull> messageListener,
      Consumer<Pull> failureListener) {
    this.gateway = gateway;
    this.reader = reader;
    this.groupId = groupId;
    this.budget = budget;
    this.messageListener = messageListener;
    this.failureListener = failureListener;
    sweepTask = new PeriodicTask(gateway.getRuntime(), SWEEP_INTERVAL, this::sweepTails);
    gateway.getCluster().getConnections().addListener(this);
  }

  @Nullable QueueTail findTail(LocalQueue queue) {
    QueueTail tail = tailsByQueueId.get(queue.getQueueId());
    return tail != null && tail.matchesQueue(queue) ? tail : null;
  }

  /** Follows {@code queue}, from the end of {@code offsets} unless it has a tail. */
  void followQueue(LocalQueue queue, QueueDescription offsets) {
    QueueTail tail = findTail(queue);
    if (tail == null) {
      QueueTail outdated = tailsByQueueId.get(queue.getQueueId());
      if (outdated != null) {
        // Entries in transit do not show the hash range for which they were selected.
        endStream(streamId);
      }
      if (streamId == NO_STREAM) {
        openStream();
      }
      tail = new QueueTail(queue, offsets.endOffset());
      tailsByQueueId.put(queue.getQueueId(), tail);
      updateStream(
          List.of(),
          List.of(
              new StreamQueue(
                  queue.getQueueId(), FetchRequest.ALL_COPIES_EPOCH, offsets.endOffset())));
      verifyTail(tail);
      sweepTask.ensureScheduled();
    }
    tail.recordLeaderOffsets(offsets);
  }

  /**
   * A later split or move ends the stream. An earlier one would leave a tail that lacks keys, so
   * pulls wait until the replica has confirmed the range.
   */
  private void verifyTail(QueueTail tail) {
    if (!gateway.getMetadata().getShards().isEnabled()) {
      tail.markVerified();
      return;
    }
    LocalQueue queue = tail.getQueue();
    var _ =
        reader
            .checkReplica(nodeId, queue)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    tail.markVerified();
                  } else if (tailsByQueueId.remove(queue.getQueueId(), tail)) {
                    updateStream(List.of(queue.getQueueId()), List.of());
                  }
                  tail.drainWaitingPulls(failure == null ? messageListener : failureListener);
                });
  }

  @Override
  public void onPush(int senderId, FrameType type, ByteBuf body) {
    if (senderId != nodeId) {
      return;
    }
    if (type == FrameType.DELIVER && body.readInt() == streamId) {
      addEntries(body);
    } else if (type == FrameType.STREAM_CLOSED) {
      endStream(StreamClosed.decode(body).streamId());
    }
  }

  @Override
  public void onDisconnected(int disconnectedId) {
    if (disconnectedId == nodeId) {
      endStream(streamId);
    }
  }

  private void openStream() {
    int openedId = ++lastStreamId;
    streamId = openedId;
    nodeId = gateway.selectReplicaNode(groupId);
    spentCreditBytes = 0;
    var _ =
        gateway
            .callNode(
                nodeId,
                Call.withEmptyResponse(
                    FrameType.OPEN_STREAM,
                    new OpenStreamRequest(openedId, FetchRequest.NO_MEMBERSHIP, CREDIT_BYTES)),
                gateway.getCluster().getRequestTimeout())
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    endStream(openedId);
                  }
                });
  }

  private void updateStream(List<Integer> removedQueueIds, List<StreamQueue> addedQueues) {
    sendOneWay(
        FrameType.UPDATE_STREAM,
        new UpdateStreamRequest(streamId, spentCreditBytes, removedQueueIds, addedQueues));
    spentCreditBytes = 0;
  }

  private void endStream(int endedId) {
    if (endedId != streamId || streamId == NO_STREAM) {
      return;
    }
    sendOneWay(FrameType.CLOSE_STREAM, new CloseStreamRequest(streamId));
    streamId = NO_STREAM;
    List<QueueTail> tails = List.copyOf(tailsByQueueId.values());
    tailsByQueueId.clear();
    evictionOrder.clear();
    addCachedBytes(-cachedBytes);
    tails.forEach(tail -> tail.drainWaitingPulls(failureListener));
  }

  private void sendOneWay(FrameType type, Encodable body) {
    gateway.getCluster().getConnections().sendOneWay(nodeId, type, body);
  }

  private void addEntries(ByteBuf body) {
    List<Pull> wokenPulls = new ArrayList<>();
    for (DeliveryEntries entries = new DeliveryEntries(body); entries.readNext(); ) {
      if (entries.isRecord()) {
        spentCreditBytes += MessageRecord.getSize(body, entries.getRecordIndex());
      }
      QueueTail tail = tailsByQueueId.get(entries.getQueueId());
      if (tail == null
          || tail.getEndOffset() < entries.getStartOffset()
          || tail.getEndOffset() >= entries.getEndOffset()) {
        continue;
      }
      if (entries.isRecord()) {
        addMessage(
            tail,
            LocatedMessage.fromEntry(gateway, tail.getQueue(), body, entries).encodeDelivery());
      }
      tail.setEndOffset(entries.getEndOffset());
      tail.drainWaitingPulls(wokenPulls::add);
    }
    wokenPulls.forEach(messageListener);
    while (budget.freeBytes < 0 && !evictionOrder.isEmpty()) {
      evictMessage();
    }
    if (spentCreditBytes >= CREDIT_BYTES / 4) {
      updateStream(List.of(), List.of());
    }
  }

  private void addMessage(QueueTail tail, EncodedMessage message) {
    tail.addMessage(message);
    evictionOrder.add(tail);
    addCachedBytes(message.getBytes().length + MESSAGE_OVERHEAD_BYTES);
    addedSinceSweepCount++;
  }

  private void evictMessage() {
    addCachedBytes(
        -evictionOrder.remove().evictMessage().getBytes().length - MESSAGE_OVERHEAD_BYTES);
  }

  private void addCachedBytes(long byteCount) {
    cachedBytes += byteCount;
    budget.freeBytes -= byteCount;
  }

  /**
   * Ends expired waits and those in deleted topics, and drops the messages and unused tails of the
   * previous interval.
   */
  private boolean sweepTails() {
    while (evictionOrder.size() > addedSinceSweepCount) {
      evictMessage();
    }
    addedSinceSweepCount = 0;
    List<Integer> unusedQueueIds = new ArrayList<>();
    List<Pull> wokenPulls = new ArrayList<>();
    long nowNanos = gateway.getMonotonicNanos();
    long metadataVersion = gateway.getMetadata().getVersion();
    boolean hasMetadataChanged = metadataVersion != sweptMetadataVersion;
    sweptMetadataVersion = metadataVersion;
    tailsByQueueId.forEach(
        (queueId, tail) -> {
          if (!tail.takeUsage()) {
            unusedQueueIds.add(queueId);
          } else if (tail.hasExpiredPull(nowNanos)
              || (hasMetadataChanged && gateway.getQueues().isDeleted(tail.getQueue().topic()))) {
            tail.drainWaitingPulls(wokenPulls::add);
          }
        });
    wokenPulls.forEach(messageListener);
    unusedQueueIds.forEach(tailsByQueueId::remove);
    if (tailsByQueueId.isEmpty()) {
      endStream(streamId);
    } else if (!unusedQueueIds.isEmpty()) {
      updateStream(unusedQueueIds, List.of());
    }
    return !tailsByQueueId.isEmpty();
  }
}
