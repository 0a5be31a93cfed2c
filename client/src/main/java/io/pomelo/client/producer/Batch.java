package io.pomelo.client.producer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.FramedBody;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.producer.BatchLimit;
import io.pomelo.protocol.producer.PacedProduceResponse;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.producer.ProduceResponse.Rejection;
import io.pomelo.protocol.producer.StoredAttempt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * The encoded records of sends to one group. The buffer's lock guards it while it is queued; after
 * that it is immutable and belongs to the event loop. It grows for as long as it waits, so that
 * throughput does not depend on latency, and it expires with its earliest send.
 */
final class Batch {
  static final int FULL_BYTES = 256 << 10;

  private static final int HEADERS_SIZE = Frames.HEADER_SIZE + ProduceBatch.HEADER_SIZE;

  private final List<PendingSend> sends = new ArrayList<>();

  /** The records follow space for the headers of a PRODUCE frame. */
  private ByteBuf records;

  /**
   * Whether a connection has got {@link #records} as a frame, which it may not have written yet.
   */
  private boolean isShared;

  private long deadlineNanos;
  private long requiredMetadataVersion;
  private long minRoutingVersion = Long.MAX_VALUE;
  private long bufferBytes;
  private int recordCount;

  Batch(ByteBufAllocator allocator, int expectedBytes) {
    records = allocator.buffer(HEADERS_SIZE + expectedBytes).writerIndex(HEADERS_SIZE);
  }

  List<PendingSend> getSends() {
    return sends;
  }

  int getRecordBytes() {
    return records.writerIndex() - HEADERS_SIZE;
  }

  long getBufferBytes() {
    return bufferBytes;
  }

  boolean isFull() {
    return getRecordBytes() >= FULL_BYTES;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  boolean hasExpired(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  /**
   * The broker detects a reused queue id by the batch's required version, so that version must not
   * be newer than the metadata by which any of the sends was routed.
   */
  boolean canAccept(PendingSend send, Route route) {
    return route.getRequiredMetadataVersion() <= minRoutingVersion
        && !isShared
        && !isFull()
        && getRecordBytes() + send.getRecordBytes() <= Limits.MAX_BATCH_BYTES;
  }

  void addSend(PendingSend send, Route route) {
    send.writeRecords(records, route);
    requiredMetadataVersion = Math.max(requiredMetadataVersion, route.getRequiredMetadataVersion());
    minRoutingVersion = Math.min(minRoutingVersion, route.getMetadataVersion());
    registerSend(send);
  }

  /** Returns whether the batch exceeds {@code limit}, and has more than one send. */
  boolean needsSplit(BatchLimit limit) {
    return sends.size() > 1
        && limit.isExceededBy(recordCount, ProduceBatch.HEADER_SIZE + getRecordBytes());
  }

  /** Moves the first send, and as many more as {@code limit} allows, to a new batch. */
  Batch removePrefix(BatchLimit limit) {
    Batch prefix = new Batch(records.alloc(), 0);
    prefix.requiredMetadataVersion = requiredMetadataVersion;
    prefix.minRoutingVersion = minRoutingVersion;
    for (PendingSend send : sends) {
      if (!prefix.sends.isEmpty()
          && limit.isExceededBy(
              prefix.recordCount + send.getMessages().size(),
              ProduceBatch.HEADER_SIZE + prefix.getRecordBytes() + send.getRecordBytes())) {
        break;
      }
      prefix.records.writeBytes(records, prefix.records.writerIndex(), send.getRecordBytes());
      prefix.registerSend(send);
    }
    removeSends(new HashSet<>(prefix.sends)::contains);
    return prefix;
  }

  /** Removes the sends that match {@code filter}, which sees each send once, in order. */
  void removeSends(Predicate<PendingSend> filter) {
    BitSet removedIndexes = new BitSet();
    for (int i = 0; i < sends.size(); i++) {
      if (filter.test(sends.get(i))) {
        removedIndexes.set(i);
      }
    }
    if (removedIndexes.isEmpty()) {
      return;
    }
    List<PendingSend> oldSends = List.copyOf(sends);
    ByteBuf oldRecords = records.skipBytes(HEADERS_SIZE);
    records = oldRecords.alloc().buffer().writeZero(HEADERS_SIZE);
    isShared = false;
    sends.clear();
    bufferBytes = 0;
    recordCount = 0;
    for (int i = 0; i < oldSends.size(); i++) {
      ByteBuf sendRecords = oldRecords.readSlice(oldSends.get(i).getRecordBytes());
      if (!removedIndexes.get(i)) {
        records.writeBytes(sendRecords);
        registerSend(oldSends.get(i));
      }
    }
    oldRecords.release();
  }

  /** Returns a PRODUCE call, which is valid until the batch is released. */
  Call<PacedProduceResponse> createCall(
      long sessionId, int epoch, long sequence, long acknowledgedSequence) {
    ProduceBatch header =
        new ProduceBatch(
            sessionId, epoch, sequence, acknowledgedSequence, requiredMetadataVersion, recordCount);
    return new Call<>(FrameType.PRODUCE, new RequestBody(header), PacedProduceResponse::decode);
  }

  /** Completes the stored sends, and adds the rejected ones to {@code failedSends}, unreported. */
  void applyResponse(
      ProduceResponse response, MessageId firstMessageId, List<PendingSend> failedSends) {
    List<Rejection> rejections = response.rejections();
    int rejectionIndex = 0;
    int recordIndex = 0;
    int byteOffset = 0;
    for (PendingSend send : sends) {
      int messageCount = send.getMessages().size();
      if (rejectionIndex < rejections.size()
          && rejections.get(rejectionIndex).recordIndex() == recordIndex) {
        Rejection rejection = rejections.get(rejectionIndex);
        if (rejection.errorCode() == ErrorCode.ALREADY_STORED) {
          StoredAttempt stored = StoredAttempt.fromRejection(rejection);
          send.reportStored(
              new MessageId(
                  firstMessageId.clusterPrefix(),
                  stored.groupId() == StoredAttempt.SAME_GROUP
                      ? firstMessageId.groupId()
                      : stored.groupId(),
                  stored.recordId()),
              stored.deliverAtMs());
        } else {
          send.setFailure(
              new SendRefusedException(
                  rejection.errorCode(),
                  "send to topic '"
                      + send.getMessages().get(0).getTopic()
                      + "' was refused: "
                      + rejection.message()));
          if (rejection.errorCode().concernsOnlyItsAttempt()) {
            send.reportFailure();
          } else {
            failedSends.add(send);
          }
        }
        rejectionIndex += messageCount; // A transaction is rejected whole.
      } else {
        send.reportStored(firstMessageId.addOffset(byteOffset));
      }
      recordIndex += messageCount;
      byteOffset += send.getRecordBytes();
    }
  }

  void releaseRecords() {
    records.release();
  }

  private void registerSend(PendingSend send) {
    if (sends.isEmpty() || send.getDeadlineNanos() - deadlineNanos < 0) {
      deadlineNanos = send.getDeadlineNanos();
    }
    sends.add(send);
    bufferBytes += send.getBufferBytes();
    recordCount += send.getMessages().size();
  }

  private final class RequestBody implements FramedBody {
    private final ProduceBatch header;

    RequestBody(ProduceBatch header) {
      this.header = header;
    }

    @Override
    public void encode(ByteBuf target) {
      target.capacity(target.writerIndex() + ProduceBatch.HEADER_SIZE + getRecordBytes());
      header.encode(target);
      target.writeBytes(records, HEADERS_SIZE, getRecordBytes());
    }

    @Override
    public ByteBuf encodeFrame(FrameType type, int requestId) {
      if (isShared) {
        return Frames.encodeFrame(records.alloc(), type, requestId, this);
      }
      isShared = true;
      int frameSize = records.writerIndex();
      Frames.beginFrame(records.clear(), type, requestId);
      header.encode(records);
      Frames.endFrame(records.writerIndex(frameSize));
      return records.duplicate().retain();
    }
  }
}
