package io.pomelo.raft.message;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import java.util.List;

/** The wire code of each {@link PeerMessage}. */
public enum MessageType {
  APPEND_REQUEST(1),
  APPEND_RESPONSE(2),
  VOTE_REQUEST(3),
  VOTE_RESPONSE(4),
  STALE_TERM(5),
  TIMEOUT_NOW(6),
  HISTORY_UPDATE(7),
  MANIFEST_REQUEST(8),
  MANIFEST(9),
  CHUNK_REQUEST(10),
  CHUNK(11),
  REPAIR_REQUEST(12),
  REPAIR_RESPONSE(13),
  STEPPED_DOWN(14),
  MANIFEST_PART(15),
  SNAPSHOT_EXPIRED(16),
  STREAM_STATUS(20),
  STREAM_BATCH(21);

  private static final List<MessageType> TYPES = List.of(values());

  private final int code;

  MessageType(int code) {
    this.code = code;
  }

  int getCode() {
    return code;
  }

  static MessageType fromCode(int code) {
    for (MessageType type : TYPES) {
      if (type.code == code) {
        return type;
      }
    }
    throw Wire.newMalformedException("peer message type " + code + " is unknown");
  }

  /** Decodes a body of this type. Buffers in the result are slices of {@code source}. */
  public PeerMessage decodeBody(ByteBuf source) {
    return switch (this) {
      case APPEND_REQUEST -> AppendRequest.decode(source);
      case APPEND_RESPONSE -> AppendResponse.decode(source);
      case VOTE_REQUEST -> VoteRequest.decode(source);
      case VOTE_RESPONSE -> VoteResponse.decode(source);
      case STALE_TERM -> Notification.STALE_TERM;
      case TIMEOUT_NOW -> Notification.TIMEOUT_NOW;
      case STEPPED_DOWN -> Notification.STEPPED_DOWN;
      case STREAM_STATUS -> StreamMessage.Status.decode(source);
      case STREAM_BATCH -> StreamMessage.Batch.decode(source);
      case HISTORY_UPDATE -> HistoryUpdate.decode(source);
      case MANIFEST_REQUEST -> SnapshotMessage.ManifestRequest.decode(source);
      case MANIFEST -> SnapshotMessage.Manifest.decode(source);
      case MANIFEST_PART -> SnapshotMessage.ManifestPart.decode(source);
      case CHUNK_REQUEST -> SnapshotMessage.ChunkRequest.decode(source);
      case CHUNK -> SnapshotMessage.Chunk.decode(source);
      case SNAPSHOT_EXPIRED -> new SnapshotMessage.Expired(source.readLong());
      case REPAIR_REQUEST -> RepairMessage.RepairRequest.decode(source);
      case REPAIR_RESPONSE -> RepairMessage.RepairResponse.decode(source);
    };
  }
}
