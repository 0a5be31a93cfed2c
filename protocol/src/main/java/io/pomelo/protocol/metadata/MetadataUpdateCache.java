package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.security.Principal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes an update once for all who ask for it: after a change every group leader needs the same
 * delta, and every new client the same full image. Not thread-safe.
 */
public final class MetadataUpdateCache {
  private record EncodedUpdate(long knownVersion, ByteBuf bytes) implements Encodable {
    @Override
    public void encode(ByteBuf target) {
      target.writeBytes(bytes, 0, bytes.writerIndex());
    }
  }

  private record Slot(boolean isForNode, boolean hasSubscriptions, boolean isImage) {}

  private final Map<Slot, EncodedUpdate> updates = new HashMap<>();

  /** The source of all {@link #updates}. */
  private ClusterMetadata cachedMetadata = ClusterMetadata.EMPTY;

  /** Like the other overload, for a request that may have a {@code selection}. */
  public Encodable getUpdateFor(
      Principal recipient,
      ClusterMetadata metadata,
      long knownVersion,
      @Nullable TopicSelection selection) {
    if (selection == null) {
      return getUpdateFor(recipient, metadata, knownVersion);
    }
    // Only a client selects topics, and it needs no subscriptions.
    if (selection.knownVersion() >= metadata.getVersion()) {
      return getUpdateFor(recipient, metadata, metadata.getVersion(), false);
    }
    return metadata.getTopicCount() <= TopicSelection.MAX_UNSELECTED_TOPIC_COUNT
        ? getUpdateFor(recipient, metadata, knownVersion, false)
        : selection.createImage(metadata);
  }

  /**
   * Returns the equivalent of {@link ClusterMetadata#getUpdateFor}, for the versions of one
   * cluster.
   */
  public Encodable getUpdateFor(Principal recipient, ClusterMetadata metadata, long knownVersion) {
    return getUpdateFor(recipient, metadata, knownVersion, recipient.isTrusted());
  }

  private Encodable getUpdateFor(
      Principal recipient,
      ClusterMetadata metadata,
      long knownVersion,
      boolean needsSubscriptions) {
    if (!metadata.equals(cachedMetadata)) {
      // Otherwise a rarely used slot would retain the topics of an old version.
      updates.clear();
      cachedMetadata = metadata;
    }
    Slot slot = new Slot(recipient.isNode(), needsSubscriptions, knownVersion == 0);
    EncodedUpdate cached = updates.get(slot);
    if (cached != null && cached.knownVersion() == knownVersion) {
      return cached;
    }
    ByteBuf bytes = Unpooled.buffer();
    metadata.getUpdateFor(recipient, knownVersion, needsSubscriptions).encode(bytes);
    EncodedUpdate update = new EncodedUpdate(knownVersion, bytes);
    updates.put(slot, update);
    return update;
  }
}
