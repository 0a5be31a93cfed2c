package io.pomelo.protocol.metadata;

import java.util.OptionalLong;
import java.util.UUID;

/**
 * The id of a metadata change names its base version: the metadata version that the sender knew. A
 * controller of release 0.3.0 treats the id as opaque, and its clients send wholly random ones.
 */
public final class OperationIds {
  private static final int RANDOM_BITS = 48;
  private static final long MARKER = 0x4256;

  private OperationIds() {}

  public static UUID createId(long baseVersion, long randomValue) {
    return new UUID(
        baseVersion, (MARKER << RANDOM_BITS) | (randomValue >>> (Long.SIZE - RANDOM_BITS)));
  }

  /** Returns nothing for a random id, and for a version that the caller has not reached. */
  public static OptionalLong findBaseVersion(UUID operationId, long currentVersion) {
    long baseVersion = operationId.getMostSignificantBits();
    return operationId.getLeastSignificantBits() >>> RANDOM_BITS == MARKER
            && baseVersion >= 0
            && baseVersion <= currentVersion
        ? OptionalLong.of(baseVersion)
        : OptionalLong.empty();
  }
}
