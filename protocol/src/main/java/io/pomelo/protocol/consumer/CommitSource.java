package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The client request that has reported an offset.
 *
 * @param clientId the holder id if a confirmed reset also holds for the client's other connections,
 *     or else {@link CommitOffsetsRequest#NO_HOLDER}
 * @param sequence as in {@link LockQueuesRequest}
 */
public record CommitSource(long clientId, long connectionId, int sequence) implements Encodable {
  public static CommitSource decode(ByteBuf source) {
    return new CommitSource(source.readLong(), source.readLong(), source.readInt());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(clientId).writeLong(connectionId).writeInt(sequence);
  }

  public boolean hasSameClient(CommitSource other) {
    return connectionId == other.connectionId
        || (clientId != CommitOffsetsRequest.NO_HOLDER && clientId == other.clientId);
  }

  /** Returns this source without the client's other connections. */
  public CommitSource withoutClientId() {
    return new CommitSource(CommitOffsetsRequest.NO_HOLDER, connectionId, sequence);
  }
}
