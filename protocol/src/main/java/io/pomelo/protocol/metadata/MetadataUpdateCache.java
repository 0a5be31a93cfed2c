package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.security.Principal;
import java.util.HashMap;
import java.util.Map;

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

  private record Slot(boolean isForNode, boolean isImage) {}

  private final Map<Slot, EncodedUpdate> updates = new HashMap<>();

  /**
   * Returns the equivalent of {@link ClusterMetadata#getUpdateFor}, for the versions of one
   * cluster.
   */
  public Encodable getUpdateFor(Principal recipient, ClusterMetadata metadata, long knownVersion) {
    Slot slot = new Slot(recipient.isNode(), knownVersion == 0);
    EncodedUpdate cached = updates.get(slot);
    if (cached != null
        && cached.knownVersion() == knownVersion
        && cached.metadata().equals(metadata)) {
      return cached;
    }
    ByteBuf bytes = Unpooled.buffer();
    metadata.getUpdateFor(recipient, knownVersion).encode(bytes);
    EncodedUpdate update = new EncodedUpdate(knownVersion, metadata, bytes);
    updates.put(slot, update);
    return update;
  }
}
