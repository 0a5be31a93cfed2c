package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * WATCH_METADATA, a long poll to the controller leader. The response is a {@link MetadataUpdate},
 * sent as soon as the version exceeds {@code knownVersion}, or empty after {@code timeoutMs}.
 */
public record WatchMetadataRequest(
    UUID clusterId, long knownVersion, int timeoutMs, @Nullable TopicSelection selection)
    implements Encodable {
  public static final int MAX_TIMEOUT_MS = 60_000;

  public WatchMetadataRequest {
    Limits.checkLimit("watch timeout", timeoutMs, MAX_TIMEOUT_MS, "ms");
  }

  public WatchMetadataRequest(UUID clusterId, long knownVersion, int timeoutMs) {
    this(clusterId, knownVersion, timeoutMs, null);
  }

  /** Reads a request that is a whole body, and may therefore end with a selection. */
  public static WatchMetadataRequest decode(ByteBuf source) {
    WatchMetadataRequest watch = decodePrefix(source);
    return new WatchMetadataRequest(
        watch.clusterId,
        watch.knownVersion,
        watch.timeoutMs,
        TopicSelection.decodeOptional(source));
  }

  /** Reads a request that other fields follow. */
  public static WatchMetadataRequest decodePrefix(ByteBuf source) {
    return new WatchMetadataRequest(
        Wire.readUuid(source), source.readLong(), Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, clusterId);
    target.writeLong(knownVersion);
    Wire.writeVarInt(target, timeoutMs);
    if (selection != null) {
      selection.encode(target);
    }
  }
}
