package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * LOCATE_MESSAGE: asks where to search for the message with a given id. The response is a {@link
 * MessageLocation}, or MESSAGE_NOT_FOUND.
 *
 * @param position the record id in the message id
 * @param groupId the group in the message id, which need not be the receiver. It is optional: with
 *     {@link #NO_GROUP}, only a record that has never moved is found
 */
public record LocateMessageRequest(long position, int groupId) implements Encodable {
  public static final int NO_GROUP = -1;

  public LocateMessageRequest(long position) {
    this(position, NO_GROUP);
  }

  public static LocateMessageRequest decode(ByteBuf source) {
    return new LocateMessageRequest(
        source.readLong(), source.isReadable() ? source.readInt() : NO_GROUP);
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(position);
    if (groupId != NO_GROUP) {
      target.writeInt(groupId);
    }
  }
}
