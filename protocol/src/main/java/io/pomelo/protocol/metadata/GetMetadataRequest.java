package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * GET_METADATA, to any broker replica. The response is a {@link MetadataUpdate}.
 *
 * @param knownVersion the version of the sender's copy, or 0 for a full image
 */
public record GetMetadataRequest(long knownVersion, @Nullable TopicSelection selection)
    implements Encodable {
  public GetMetadataRequest(long knownVersion) {
    this(knownVersion, null);
  }

  public static GetMetadataRequest decode(ByteBuf source) {
    return new GetMetadataRequest(source.readLong(), TopicSelection.decodeOptional(source));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(knownVersion);
    if (selection != null) {
      selection.encode(target);
    }
  }
}
