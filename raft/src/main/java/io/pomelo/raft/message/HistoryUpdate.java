package io.pomelo.raft.message;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.node.CommitPoint;
import java.util.List;
import java.util.UUID;

/** Lists the committed log prefix that each voter is known to have stored. */
public record HistoryUpdate(boolean isResponseRequired, List<StoredPrefix> prefixes)
    implements PeerMessage {
  /**
   * The directory has stored the log up to {@code endPosition}, which ends an entry of {@code
   * term}.
   */
  public record StoredPrefix(UUID directoryId, long term, long endPosition) implements Encodable {
    @Override
    public void encode(ByteBuf target) {
      Wire.writeUuid(target, directoryId);
      target.writeLong(term).writeLong(endPosition);
    }

    public CommitPoint toCommitPoint() {
      return new CommitPoint(term, endPosition);
    }

    public static StoredPrefix decode(ByteBuf source) {
      return new StoredPrefix(Wire.readUuid(source), source.readLong(), source.readLong());
    }
  }

  @Override
  public MessageType getType() {
    return MessageType.HISTORY_UPDATE;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeBoolean(isResponseRequired), prefixes);
  }

  static HistoryUpdate decode(ByteBuf source) {
    return new HistoryUpdate(source.readBoolean(), Wire.readList(source, StoredPrefix::decode));
  }
}
