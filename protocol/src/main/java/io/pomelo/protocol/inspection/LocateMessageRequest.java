package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * LOCATE_MESSAGE: asks where to search for the message with a given id. The response is a {@link
 * MessageLocation}, or MESSAGE_NOT_FOUND.
 */
public record LocateMessageRequest(long position) implements Encodable {
  public static LocateMessageRequest decode(ByteBuf source) {
    return new LocateMessageRequest(source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(position);
  }
}
