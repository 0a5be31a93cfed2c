package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * WATCH_METADATA, a long poll to the controller leader. The response is a {@link MetadataUpdate},
 * sent as soon as the version exceeds {@code knownVersion}, or empty after {@code timeoutMs}.
 */
public record WatchMetadataRequest(UUID clusterId, long knownVersion, int timeoutMs)
    implements Encodable {
  public static final int MAX_TIMEOUT_MS = 60_000;

  public WatchMetadataRequest {
    Limits.checkLimit("watch timeout", timeoutMs, MAX_TIMEOUT_MS, "ms");
  }

  public static WatchMetadataRequest decode(ByteBuf source) {
    return new WatchMetadataRequest(
        Wire.readUuid(source), source.readLong(), Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, clusterId);
    target.writeLong(knownVersion);
    Wire.writeVarInt(target, timeoutMs);
  }
}
