package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The response to a {@link TopicChangeRequest}.
 *
 * @param metadataVersion the first version with the change; broker groups receive it shortly after
 */
public record TopicChangeResponse(long metadataVersion) implements Encodable {
  public static TopicChangeResponse decode(ByteBuf source) {
    return new TopicChangeResponse(source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(metadataVersion);
  }
}
