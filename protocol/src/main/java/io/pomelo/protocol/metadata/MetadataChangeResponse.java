package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The response to a {@link MetadataChangeRequest}.
 *
 * @param metadataVersion the first version with the change; broker groups receive it shortly after
 */
public record MetadataChangeResponse(long metadataVersion) implements Encodable {
  public static MetadataChangeResponse decode(ByteBuf source) {
    return new MetadataChangeResponse(source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(metadataVersion);
  }
}
