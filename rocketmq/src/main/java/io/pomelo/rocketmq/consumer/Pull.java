package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One pull, from its arrival to its response. Its offset advances past each message that it
 * examines.
 *
 * <p>Consumers keep one waiting in every queue, and young collections must copy them all. A pull is
 * therefore its own future and its own list node, and owns no other object while it waits.
 */
final class Pull extends CompletableFuture<RemotingResponse> {
  private static final int LONG_POLL_FLAG = 2;
  private static final int LITE_PULL_FLAG = 16;

  /** Clients give up on a pull after 30 s. */
  private static final long MAX_WAIT_MS = 25_000;

  private static final int MAX_RESPONSE_BYTES = 256 << 10;

  /** Bounds the time for which a filter that matches little can occupy the event loop. */
  static final int MAX_EXAMINED_COUNT = 1024;

  private final ClientSession session;
  private final String group;
  private LocalQueue queue;
  private final long offsetBase;
  private final PullFilters.Source filterSource;
  private final long subscriptionVersion;
  private final boolean isFromPushConsumer;
  private final boolean isLitePull;
  private final boolean namesBroker;
  private final int maxCount;
  private final int maxBytes;
  private final long arrivalNanos;
  private long deadlineNanos;
  private long firstOffset;
  private long offset;
  private long stopOffset = Long.MAX_VALUE;
  private long deliveredEndOffset = -1;
  private long movedOffset = -1;
  private @Nullable QueueProgress acknowledged;
  private long newestStoredAtMs;
  private long newestRecordId;
  private boolean hasAdvanced;
  private boolean isDelayedByClient;
  private boolean isAtReservedMessage;
  private boolean isWithheld;
  private @Nullable Duration deferral;

  /** The next pull that waits in the same {@link QueueTail}. */
  @Nullable Pull nextWaiting;

  Pull(
      RemotingRequest request,
      ClientSession session,
      LocalQueue queue,
      long offsetBase,
      long offset,
      PullFilters.Source filterSource,
      long arrivalNanos,
      Duration wait) {
    this.session = session;
    this.queue = queue;
    this.filterSource = filterSource;
    this.arrivalNanos = arrivalNanos;
    ConsumerData consumer = session.findConsumer(request.getGroup());
    group = consumer == null ? request.getGroup() : consumer.groupName();
    isFromPushConsumer = isFromPushConsumer(request, session);
    isLitePull = isLitePull(request);
    namesBroker = !request.getBrokerName().isEmpty();
    subscriptionVersion = request.getLong("subVersion", 0);
    this.offsetBase = offsetBase;
    this.offset = offset;
    firstOffset = offset;
    maxCount = Math.clamp(request.getLong("maxMsgNums"), 1, MAX_EXAMINED_COUNT);
    int requestedBytes = request.getInt("maxMsgBytes", 0);
    maxBytes =
        requestedBytes > 0 ? Math.min(requestedBytes, MAX_RESPONSE_BYTES) : MAX_RESPONSE_BYTES;
    deadlineNanos = arrivalNanos + wait.toNanos();
  }

  /** Reports that nothing follows the client's {@code offset}. */
  static RemotingResponse createEmptyResponse(long offset) {
    return createResponse(
        ResponseCode.PULL_NOT_FOUND, offset, offset, offset, PullBalancer.MASTER_ID, List.of());
  }

  /** Makes the client discard its buffered messages and continue at {@code nextOffset}. */
  RemotingResponse createOffsetMovedResponse(long nextOffset, long minOffset, long maxOffset) {
    return createResponse(
        ResponseCode.PULL_OFFSET_MOVED,
        offsetBase + nextOffset,
        offsetBase + minOffset,
        offsetBase + maxOffset,
        PullBalancer.MASTER_ID,
        List.of());
  }

  ClientSession getSession() {
    return session;
  }

  String getGroup() {
    return group;
  }

  LocalQueue getQueue() {
    return queue;
  }

  /** Continues with the same queue in newer metadata. */
  void setQueue(LocalQueue queue) {
    this.queue = queue;
  }

  /** Returns whether the client names the broker, so that the nodes of any group can serve it. */
  boolean namesBroker() {
    return namesBroker;
  }

  /** Shortens the wait of a long poll to at most {@code maxWait}. */
  void limitWait(Duration maxWait) {
    deadlineNanos = arrivalNanos + Math.min(deadlineNanos - arrivalNanos, maxWait.toNanos());
  }

  /** Makes the client continue at {@code nextOffset} after {@code delay}, without a message. */
  void deferTo(long nextOffset, Duration delay) {
    offset = nextOffset;
    firstOffset = nextOffset;
    deferral = delay;
  }

  @Nullable Duration getDeferral() {
    return deferral;
  }

  /** Returns the current filter. A subscription can change while its pull waits. */
  PullFilter getFilter() {
    return filterSource.getFilter(this);
  }

  /** With {@code isWithheld}, stops the pull before its first message. */
  void setWithheld(boolean isWithheld) {
    this.isWithheld = isWithheld;
  }

  /** Stops the pull before the message at {@code stopOffset}, as if that were reserved. */
  void setStopOffset(long stopOffset) {
    this.stopOffset = stopOffset;
  }

  /** Makes the response move the client to {@code nextOffset}, without a message. */
  void moveTo(long nextOffset) {
    movedOffset = nextOffset;
  }

  /** Returns the argument of {@link #moveTo}, or -1. */
  long getMovedOffset() {
    return movedOffset;
  }

  /** Omits the messages that {@code progress} contains. */
  void skipAcknowledged(QueueProgress progress) {
    acknowledged = progress;
  }

  /** Below format version 4, another node may not know of the omitted messages. */
  boolean skipsAcknowledged() {
    return acknowledged != null;
  }

  /** Returns the offset after the last message of the response, or -1. */
  long getDeliveredEndOffset() {
    return deliveredEndOffset;
  }

  long getSubscriptionVersion() {
    return subscriptionVersion;
  }

  boolean isFromPushConsumer() {
    return isFromPushConsumer;
  }

  /** Returns whether the client continues at the offset of each response, and buffers messages. */
  boolean isLitePull() {
    return isLitePull;
  }

  long getOffsetBase() {
    return offsetBase;
  }

  long getOffset() {
    return offset;
  }

  /** Starts at {@code maxOffset} if the requested offset is higher. */
  void rewindTo(long maxOffset) {
    offset = Math.min(offset, maxOffset);
    firstOffset = offset;
  }

  /** Returns the offset at which the pull began to take messages. */
  long getFirstOffset() {
    return firstOffset;
  }

  /** Undoes {@link #takeMessages}, so that an empty response keeps the client's offset. */
  void discardMessages() {
    offset = firstOffset;
    deliveredEndOffset = -1;
  }

  /** Returns whether the client reads the whole queue, as push and lite-pull consumers do. */
  boolean isSequential() {
    return isFromPushConsumer || isLongPoll();
  }

  /**
   * Returns whether the pull has stopped before a {@linkplain PullFilter#reserved reserved}
   * message.
   */
  boolean isAtReservedMessage() {
    return isAtReservedMessage;
  }

  /** Returns the highest store time of the examined messages, or 0 if there is none. */
  long getNewestStoredAtMs() {
    return newestStoredAtMs;
  }

  long getNewestRecordId() {
    return newestRecordId;
  }

  /**
   * Records a wait for the client's connection or for its SQL filter, which must slow no sender.
   */
  void markDelayedByClient() {
    isDelayedByClient = true;
  }

  boolean isDelayedByClient() {
    return isDelayedByClient;
  }

  int getMaxCount() {
    return maxCount;
  }

  int getMaxBytes() {
    return maxBytes;
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  boolean isLongPoll() {
    return deadlineNanos != arrivalNanos;
  }

  /**
   * Returns what matches and fits of {@code candidates}: all messages from the offset up to {@code
   * endOffset}. It examines at least one, and then stops once {@code mustYield} is true. Any thread
   * may call this while nothing else uses the pull.
   */
  List<byte[]> takeMessages(
      PullFilter filter,
      List<EncodedMessage> candidates,
      long endOffset,
      BooleanSupplier mustYield) {
    List<byte[]> messages = new ArrayList<>();
    int byteCount = 0;
    hasAdvanced |= endOffset > offset;
    for (int i = 0; i < candidates.size(); i++) {
      EncodedMessage message = candidates.get(i);
      int size = message.getBytes().length;
      isAtReservedMessage =
          message.getOffset() == stopOffset || isWithheld || filter.reserved().matches(message);
      if (isAtReservedMessage
          || i == MAX_EXAMINED_COUNT
          || messages.size() == maxCount
          || (byteCount > 0 && byteCount + size > maxBytes)
          || (i > 0 && mustYield.getAsBoolean())) {
        advanceTo(message.getOffset());
        return messages;
      }
      newestStoredAtMs = Math.max(newestStoredAtMs, message.getStoredAtMs());
      newestRecordId = Math.max(newestRecordId, message.getRecordId());
      if ((acknowledged == null || !acknowledged.containsOffset(message.getOffset()))
          && filter.delivered().matches(message)) {
        deliveredEndOffset = message.getOffset() + 1;
        messages.add(message.getBytes(offsetBase));
        byteCount += size;
      }
    }
    advanceTo(Math.max(offset, endOffset));
    return messages;
  }

  /**
   * A commit inside an omitted range raises the watermark to its end. The next pull would then be
   * below the watermark, like a replay.
   */
  private void advanceTo(long nextOffset) {
    offset = nextOffset;
    if (acknowledged != null) {
      offset = acknowledged.mergeWith(new QueueProgress(nextOffset, List.of())).watermark();
    }
  }

  /** The client sends its next pull of the queue to the node with {@code brokerId} in its route. */
  RemotingResponse createMessageResponse(
      List<byte[]> messages, long minOffset, long maxOffset, int brokerId) {
    int emptyCode = hasAdvanced ? ResponseCode.PULL_RETRY_IMMEDIATELY : ResponseCode.PULL_NOT_FOUND;
    return createResponse(
        messages.isEmpty() ? emptyCode : ResponseCode.SUCCESS,
        offsetBase + offset,
        offsetBase + minOffset,
        offsetBase + Math.max(offset, maxOffset),
        brokerId,
        messages);
  }

  static boolean isFromPushConsumer(RemotingRequest request, ClientSession session) {
    ConsumerData consumer = session.findConsumer(request.getGroup());
    return consumer == null ? !PullFilters.hasExpression(request) : consumer.isPushConsumer();
  }

  static boolean isLitePull(RemotingRequest request) {
    return (request.getInt("sysFlag", 0) & LITE_PULL_FLAG) != 0;
  }

  static Duration readWait(RemotingRequest request) {
    boolean isLongPoll = (request.getInt("sysFlag", 0) & LONG_POLL_FLAG) != 0;
    return Duration.ofMillis(
        isLongPoll ? Math.clamp(request.getLong("suspendTimeoutMillis", 0), 0, MAX_WAIT_MS) : 0);
  }

  private static RemotingResponse createResponse(
      int code,
      long nextOffset,
      long minOffset,
      long maxOffset,
      int brokerId,
      List<byte[]> messages) {
    return new RemotingResponse(
        code,
        "",
        Map.of(
            "nextBeginOffset",
            Long.toString(nextOffset),
            "minOffset",
            Long.toString(minOffset),
            "maxOffset",
            Long.toString(maxOffset),
            "suggestWhichBrokerId",
            Integer.toString(brokerId)),
        messages);
  }
}
