package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * Encodes an update once for all who ask for it: after a change every group leader needs the same
 * delta, and every new client the same full image. Not thread-safe.
 */
public final class MetadataUpdateCache {
  private record EncodedUpdate(long knownVersion, ClusterMetadata metadata, ByteBuf bytes)
      implements Encodable {
    @Override
    public void encode(ByteBuf target) {
      target.writeBytes(bytes, 0, bytes.writerIndex());
    }
  }

  private @Nullable EncodedUpdate image;
  private @Nullable EncodedUpdate delta;

  /**
   * Returns the equivalent of {@link ClusterMetadata#getUpdateSince}, for the versions of one
   * cluster.
   */
  public Encodable getUpdateSince(ClusterMetadata metadata, long knownVersion) {
    if (knownVersion == 0) {
      image = refreshUpdate(image, metadata, knownVersion);
      return image;
    }
    delta = refreshUpdate(delta, metadata, knownVersion);
    return delta;
  }

  private static EncodedUpdate refreshUpdate(
      @Nullable EncodedUpdate cached, ClusterMetadata metadata, long knownVersion) {
    if (cached != null
        && cached.knownVersion() == knownVersion
        && cached.metadata().equals(metadata)) {
      return cached;
    }
    ByteBuf bytes = Unpooled.buffer();
    metadata.getUpdateSince(knownVersion).encode(bytes);
    return new EncodedUpdate(knownVersion, metadata, bytes);
  }
}
