package io.pomelo.controller.operation;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.operation.Outcome;
import io.pomelo.protocol.producer.OpenSessionRequest;
import io.pomelo.protocol.producer.OpenSessionResponse;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One send of an operation, as it is logged. Its producer session makes a repetition return the
 * first response.
 *
 * @param layoutVersion that in which {@code queueId} was chosen
 */
record CopyAppend(int groupId, long sessionId, long sequence, int queueId, long layoutVersion)
    implements Encodable {
  private static final int FIRST_EPOCH = 0;
  private static final int FENCED_EPOCH = 1;

  /** Receives the outcome of an append. */
  interface Listener {
    void onStored(GlobalRecordId id);

    /** Nothing is stored, except perhaps after SESSION_EXPIRED or GROUP_NOT_FOUND. */
    void onFailed(Outcome failure);
  }

  static CopyAppend decode(ByteBuf source) {
    return new CopyAppend(
        Wire.readVarInt(source),
        source.readLong(),
        Wire.readVarLong(source),
        Wire.readVarInt(source),
        Wire.readVarLong(source));
  }

  static OpenSessionRequest createSessionRequest() {
    return new OpenSessionRequest(OpenSessionRequest.NEW_SESSION, FIRST_EPOCH, "");
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, groupId);
    Wire.writeVarLong(target.writeLong(sessionId), sequence);
    Wire.writeVarInt(target, queueId);
    Wire.writeVarLong(target, layoutVersion);
  }

  /** A full disk ends the operation, which would otherwise block the reset that frees the disk. */
  void sendRecord(OperationRun run, RecordContent content, Listener listener) {
    sendBatch(
        run,
        FIRST_EPOCH,
        content,
        Set.of(ErrorCode.DISK_FULL, ErrorCode.SESSION_FENCED, ErrorCode.SESSION_EXPIRED),
        listener,
        failure -> {
          switch (failure.errorCode()) {
            case DISK_FULL, SESSION_FENCED -> abandonRecord(run, failure, listener);
            default -> listener.onFailed(failure);
          }
        });
  }

  /** Fences the session, and reports {@code cause} unless an earlier attempt has been applied. */
  void abandonRecord(OperationRun run, Outcome cause, Listener listener) {
    run.callGroup(
        groupId,
        FrameType.OPEN_SESSION,
        new OpenSessionRequest(sessionId, FENCED_EPOCH, ""),
        body ->
            OpenSessionResponse.decode(body).lastAppliedSequence() < sequence
                ? () -> listener.onFailed(cause)
                // The group answers an applied sequence without reading its record.
                : () ->
                    sendBatch(
                        run,
                        FENCED_EPOCH,
                        new RecordContent("", "", Map.of(), new byte[0]),
                        Set.of(ErrorCode.SESSION_EXPIRED),
                        listener,
                        listener::onFailed),
        Set.of(ErrorCode.SESSION_EXPIRED),
        listener::onFailed);
  }

  private void sendBatch(
      OperationRun run,
      int epoch,
      RecordContent content,
      Set<ErrorCode> finalErrors,
      Listener listener,
      Consumer<Outcome> errorHandler) {
    long createdAtMs = run.getWallTimeMs();
    run.callGroup(
        groupId,
        FrameType.PRODUCE,
        target -> {
          new ProduceBatch(
                  sessionId, epoch, sequence, sequence - 1, layoutVersion, /* recordCount= */ 1)
              .encode(target);
          content.writeRecord(
              target, queueId, /* flags= */ 0, MessageRecord.NOT_DELAYED, createdAtMs);
        },
        body -> {
          ProduceResponse response = ProduceResponse.decode(body);
          if (response.rejections().isEmpty()) {
            return () ->
                listener.onStored(new GlobalRecordId(groupId, response.firstRecordPosition()));
          }
          ProduceResponse.Rejection rejection = response.rejections().getFirst();
          return () -> listener.onFailed(new Outcome(rejection.errorCode(), rejection.message()));
        },
        finalErrors,
        errorHandler);
  }
}
