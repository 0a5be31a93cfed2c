package io.pomelo.client.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.CrossGroupTransactionException;
import io.pomelo.client.Message;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.SendResult;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.record.MessageRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One message or one transaction, from its send call to its outcome. It is its own future, which
 * saves an allocation per message, and succeeds with the result of its first message.
 *
 * <p>The application can complete that future early, as {@code cancel} and {@code orTimeout} do, so
 * {@code isDone} does not show that the send has an outcome.
 */
final class PendingSend extends ClientFuture<SendResult> {
  /** The heap objects of one incomplete message, so that tiny messages also fill the buffer. */
  private static final int OVERHEAD_BYTES = 256;

  private final List<Message> messages;
  private final boolean transactional;
  private final long createdAtMs;
  private final long deadlineNanos;
  private final long recordBytes;

  /** Increases in the order in which the producer's sends enter its buffer. */
  private long callIndex;

  /** Null unless a node forwards the send. */
  private @Nullable SendDeadline forwardingDeadline;

  /** Whether any transmission has had a tracked attempt. */
  private boolean isTracked;

  /** Set before the future fails, while the key's later sends are being removed. */
  private @Nullable PomeloException failure;

  private volatile boolean isOutcomeReported;

  /** Null until a flush or a close waits for the send. Owned by the event loop. */
  private @Nullable CompletableFuture<Void> outcomeReport;

  PendingSend(
      ClusterClient cluster, List<Message> messages, boolean transactional, long timeoutNanos) {
    super(cluster.getRuntime());
    this.messages = messages;
    this.transactional = transactional;
    createdAtMs = cluster.getClock().getWallTimeMs();
    deadlineNanos = cluster.getClock().getMonotonicNanos() + timeoutNanos;
    long byteCount = 0;
    for (int i = 0; i < messages.size(); i++) {
      byteCount += messages.get(i).getContent().getRecordSize();
    }
    recordBytes = byteCount;
  }

  List<Message> getMessages() {
    return messages;
  }

  long getCallIndex() {
    return callIndex;
  }

  void setCallIndex(long callIndex) {
    this.callIndex = callIndex;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  void setForwardingDeadline(SendDeadline deadline) {
    forwardingDeadline = deadline;
  }

  SendAttempt getAttempt() {
    return forwardingDeadline == null ? SendAttempt.ANONYMOUS : forwardingDeadline.attempt();
  }

  /** Returns the attempt in the form that a group of {@code formatVersion} can apply. */
  SendAttempt prepareAttempt(int formatVersion) {
    SendAttempt attempt = getAttempt().restrictToVersion(formatVersion);
    isTracked |= attempt.isTracked();
    return attempt;
  }

  static boolean hasAbandonedSend(List<PendingSend> sends) {
    for (int i = 0; i < sends.size(); i++) {
      if (sends.get(i).isAbandoned()) {
        return true;
      }
    }
    return false;
  }

  boolean isAbandoned() {
    return forwardingDeadline != null && forwardingDeadline.isAbandoned().getAsBoolean();
  }

  /** Returns the size of the encoded records of a send that has passed {@link #checkLimits}. */
  int getRecordBytes() {
    return (int) recordBytes;
  }

  /** Returns what the send counts toward the producer's {@code bufferBytes}. */
  long getBufferBytes() {
    return recordBytes + (long) OVERHEAD_BYTES * messages.size();
  }

  /** Checks the limits that building a single message cannot. */
  void checkLimits() {
    if (messages.isEmpty()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT, "a transaction needs at least one message");
    }
    Limits.checkLimit(
        "transaction size", messages.size(), Limits.MAX_TRANSACTION_MESSAGES, "messages");
    Limits.checkLimit("transaction size", recordBytes, Limits.MAX_BATCH_BYTES, "bytes");
    if (forwardingDeadline != null) {
      // The forwarding node checks the delay if it knows its group's time, and the leader always.
      return;
    }
    for (int i = 0; i < messages.size(); i++) {
      Limits.checkLimit("delay", getDeliverAtMs(i) - createdAtMs, Limits.MAX_DELAY_MS, "ms");
    }
  }

  void writeRecords(ByteBuf target, Route route) {
    for (int i = 0; i < messages.size(); i++) {
      int flags = transactional ? MessageRecord.FLAG_TRANSACTIONAL : 0;
      if (i < messages.size() - 1) {
        flags |= MessageRecord.FLAG_TRANSACTION_CONTINUES;
      }
      messages
          .get(i)
          .getContent()
          .writeRecord(target, route.getQueueId(i), flags, getDeliverAtMs(i), createdAtMs);
    }
  }

  void reportStored(MessageId firstMessageId) {
    reportStored(firstMessageId, getDeliverAtMs(0));
  }

  void reportStored(MessageId firstMessageId, long deliverAtMs) {
    complete(new StoredMessage(firstMessageId, deliverAtMs, isTracked));
    finishReport();
  }

  /** Returns the results of all messages, given the result of this future. */
  List<StoredMessage> listResults(SendResult firstResult) {
    List<StoredMessage> results = new ArrayList<>(messages.size());
    StoredMessage first = (StoredMessage) firstResult;
    MessageId id = first.id();
    for (int i = 0; i < messages.size(); i++) {
      results.add(new StoredMessage(id, getDeliverAtMs(i), first.isTracked()));
      id = id.addOffset(messages.get(i).getContent().getRecordSize());
    }
    return results;
  }

  /** Returns whether the broker rejected the send with {@code errorCode}. */
  boolean isRejectedWith(ErrorCode errorCode) {
    return failure != null && failure.getErrorCode() == errorCode;
  }

  void setFailure(@Nullable PomeloException failure) {
    this.failure = failure;
  }

  @Nullable PomeloException getFailure() {
    return failure;
  }

  /** Sets a failure that was found before anything was transmitted. */
  void setRefusal(PomeloException cause) {
    failure =
        cause instanceof CrossGroupTransactionException ? cause : new SendRefusedException(cause);
  }

  void reportFailure() {
    completeExceptionally(Objects.requireNonNull(failure));
    finishReport();
  }

  /**
   * Returns whether the application can have seen the failure, also in a callback that is running.
   */
  boolean isFailureReported() {
    return isOutcomeReported
        || (isDone() && handle((result, cause) -> Objects.equals(cause, failure)).join());
  }

  /**
   * Returns a future that completes once the outcome is reported. Only the event loop calls this.
   */
  CompletableFuture<Void> getOutcomeReport() {
    if (outcomeReport == null) {
      outcomeReport =
          isOutcomeReported ? CompletableFuture.completedFuture(null) : new CompletableFuture<>();
    }
    return outcomeReport;
  }

  private void finishReport() {
    isOutcomeReported = true;
    if (outcomeReport != null) {
      outcomeReport.complete(null);
    }
  }

  private long getDeliverAtMs(int messageIndex) {
    return messages.get(messageIndex).getDeliverAtMs(createdAtMs);
  }
}
