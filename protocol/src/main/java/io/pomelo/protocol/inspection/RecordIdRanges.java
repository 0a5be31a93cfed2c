package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The record ids that one log has issued. They omit the ids that a failover, a promotion or a
 * restore has lost, because each leader begins an epoch with new ids.
 *
 * @param epochs at least one, in ascending order
 * @param endPosition the end of the last epoch
 */
public record RecordIdRanges(List<Epoch> epochs, long endPosition) implements Encodable {
  /** The ids of an epoch rise with the log position. */
  public record Epoch(long firstPosition, long firstId) implements Encodable {
    static Epoch decode(ByteBuf source) {
      return new Epoch(source.readLong(), source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(firstPosition).writeLong(firstId);
    }
  }

  public static RecordIdRanges decode(ByteBuf source) {
    return new RecordIdRanges(Wire.readList(source, Epoch::decode), source.readLong());
  }

  /** Returns the log position of {@code recordId}, or -1 if the log has not issued it. */
  public long findPosition(long recordId) {
    int index = findEpochIndex(recordId);
    long position = recordId - epochs.get(index).firstId() + epochs.get(index).firstPosition();
    return position >= 0 && position < getEndPosition(index) ? position : -1;
  }

  /** Returns the index of the last epoch whose first id is at most {@code recordId}, or else 0. */
  public int findEpochIndex(long recordId) {
    int index = epochs.size() - 1;
    while (index > 0 && epochs.get(index).firstId() > recordId) {
      index--;
    }
    return index;
  }

  public long getEndPosition(int epochIndex) {
    return epochIndex + 1 < epochs.size()
        ? epochs.get(epochIndex + 1).firstPosition()
        : endPosition;
  }

  /** Returns the index of the last epoch that {@code other}, a copy of this log, has too. */
  public int findLastSharedEpoch(RecordIdRanges other) {
    int index = 0;
    while (index + 1 < Math.min(epochs.size(), other.epochs.size())
        && epochs.get(index + 1).equals(other.epochs.get(index + 1))) {
      index++;
    }
    return index;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, epochs);
    target.writeLong(endPosition);
  }
}
