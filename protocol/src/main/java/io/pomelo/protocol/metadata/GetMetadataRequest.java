package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * GET_METADATA, to any broker replica. The response is a {@link MetadataUpdate}.
 *
 * @param knownVersion the version of the sender's copy, or 0 for a full image
 */
public record GetMetadataRequest(long knownVersion) implements Encodable {
  public static GetMetadataRequest decode(ByteBuf source) {
    return new GetMetadataRequest(source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(knownVersion);
  }
}
