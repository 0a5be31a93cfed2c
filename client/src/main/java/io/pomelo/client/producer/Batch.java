package io.pomelo.client.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.producer.PacedProduceResponse;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.producer.ProduceResponse.Rejection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * The encoded records of sends to one group. The buffer's lock guards it while it is queued; after
 * that it is immutable and belongs to the event loop. It grows for as long as it waits, so that
 * throughput does not depend on latency, and it expires with its earliest send.
 */
final class Batch {
  static final int FULL_BYTES = 256 << 10;

  private final List<PendingSend> sends = new ArrayList<>();
  private ByteBuf records;
  private long deadlineNanos;
  private long requiredMetadataVersion;
  private long minRoutingVersion = Long.MAX_VALUE;
  private long bufferBytes;
  private int recordCount;

  /** Takes ownership of the empty buffer {@code records}. */
  Batch(ByteBuf records) {
    this.records = records;
  }

  List<PendingSend> getSends() {
    return sends;
  }

  int getRecordBytes() {
    return records.writerIndex();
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
        && !isFull()
        && getRecordBytes() + send.getRecordBytes() <= Limits.MAX_BATCH_BYTES;
  }

  void addSend(PendingSend send, Route route) {
    send.writeRecords(records, route);
    requiredMetadataVersion = Math.max(requiredMetadataVersion, route.getRequiredMetadataVersion());
    minRoutingVersion = Math.min(minRoutingVersion, route.getMetadataVersion());
    registerSend(send);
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
    ByteBuf oldRecords = records;
    records = oldRecords.alloc().heapBuffer();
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
    Encodable body =
        target -> {
          target.capacity(target.writerIndex() + ProduceBatch.HEADER_SIZE + getRecordBytes());
          header.encode(target);
          target.writeBytes(records, 0, getRecordBytes());
        };
    return new Call<>(FrameType.PRODUCE, body, PacedProduceResponse::decode);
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
        send.setFailure(
            new SendRefusedException(
                rejection.errorCode(),
                "send to topic '"
                    + send.getMessages().get(0).getTopic()
                    + "' was refused: "
                    + rejection.message()));
        failedSends.add(send);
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
}
