package io.pomelo.broker.retention.expiry;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.QueueIds;
import java.util.Arrays;

/** Raises each queue's expired position. Most are equal, so they are run-length encoded. */
final class ExpireCommand implements Encodable {

  private final long policyVersion;
  private final long[] positions;

  /** Takes ownership of {@code positions}, which is indexed by row. */
  ExpireCommand(long policyVersion, long[] positions) {
    this.policyVersion = policyVersion;
    this.positions = positions;
  }

  static ExpireCommand decode(ByteBuf source) {
    long policyVersion = source.readLong();
    long[] positions = new long[Wire.readVarInt(source)];
    int start = 0;
    while (start < positions.length) {
      int end = start + Wire.readVarInt(source);
      Arrays.fill(positions, start, end, Wire.readVarLong(source));
      start = end;
    }
    return new ExpireCommand(policyVersion, positions);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target.writeLong(policyVersion), positions.length);
    int start = 0;
    for (int end = 1; end <= positions.length; end++) {
      if (end == positions.length || positions[end] != positions[start]) {
        Wire.writeVarInt(target, end - start);
        Wire.writeVarLong(target, positions[start]);
        start = end;
      }
    }
  }

  /**
   * Returns the {@link RetentionService#computePolicyVersion} that the positions were computed for.
   */
  long getPolicyVersion() {
    return policyVersion;
  }

  long[] getPositions() {
    return positions;
  }

  void removeQueue(int queueId) {
    int row = QueueIds.getRow(queueId);
    if (row < positions.length) {
      positions[row] = 0;
    }
  }
}
