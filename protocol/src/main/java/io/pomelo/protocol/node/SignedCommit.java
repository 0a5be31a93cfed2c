package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The request and the response of EXCHANGE_COMMIT: each side tells the other the newest commit of a
 * group that it knows, so that a group notices when it has lost one.
 *
 * @param groupId a broker group, or {@link #CONTROLLER}
 * @param signature computed by a node, so that a client can only repeat what the group has told it
 * @param recordId an id that the group issued just before {@code point}, or 0. It tells apart two
 *     histories that have the same terms
 */
public record SignedCommit(int groupId, CommitPoint point, long signature, long recordId)
    implements Encodable {
  public static final int CONTROLLER = -1;

  public static SignedCommit decode(ByteBuf source) {
    return new SignedCommit(
        source.readInt(),
        CommitPoint.decode(source),
        source.readLong(),
        source.isReadable() ? source.readLong() : 0);
  }

  @Override
  public void encode(ByteBuf target) {
    point.encode(target.writeInt(groupId));
    target.writeLong(signature).writeLong(recordId);
  }
}
