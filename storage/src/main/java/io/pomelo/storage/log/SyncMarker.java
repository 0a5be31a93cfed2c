package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/** States that the log was synced up to {@code point} during the write epoch {@code writeEpoch}. */
record SyncMarker(int writeEpoch, LogPoint point) implements Encodable {
  /** Covers no entry, and precedes the first write epoch. */
  static final SyncMarker VOID = new SyncMarker(0, LogPoint.ORIGIN);

  static final int ENCODED_SIZE = 32;

  static SyncMarker decode(ByteBuf source) {
    return new SyncMarker(source.readInt(), LogPoint.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(writeEpoch);
    point.encode(target);
  }

  /** Returns whether this marker extends {@code other} within the same write epoch. */
  boolean isExtensionOf(SyncMarker other) {
    return writeEpoch == other.writeEpoch && point.index() > other.point.index();
  }
}
