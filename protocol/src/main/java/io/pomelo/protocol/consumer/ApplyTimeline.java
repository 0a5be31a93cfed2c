package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The response to REPORT_PULL_DELAY.
 *
 * @param positions the replica's applied position now, and at each multiple of {@link #INTERVAL_MS}
 *     before
 */
public record ApplyTimeline(List<Long> positions) implements Encodable {
  public static final long INTERVAL_MS = 100;

  public static ApplyTimeline decode(ByteBuf source) {
    return new ApplyTimeline(Wire.readList(source, ByteBuf::readLong));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, positions, ByteBuf::writeLong);
  }

  /** Interpolates the time since {@code position} was applied, up to the timeline's length. */
  public long computeAgeMs(long position) {
    for (int i = 1; i < positions.size(); i++) {
      if (positions.get(i) <= position) {
        long laterPosition = positions.get(i - 1);
        return INTERVAL_MS * (i - 1)
            + INTERVAL_MS
                * Math.max(0, laterPosition - position)
                / Math.max(1, laterPosition - positions.get(i));
      }
    }
    return INTERVAL_MS * positions.size();
  }
}
