package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The file system of a node's data directory, as of the node's start.
 *
 * @param deviceId identifies it on the node's host
 * @param budgetBytes the node's {@code disk-budget}
 * @param hasSeparateWitness whether the node has a witness directory on another file system
 */
public record DataVolume(
    long deviceId, long sizeBytes, long budgetBytes, boolean hasSeparateWitness)
    implements Encodable {
  static DataVolume decode(ByteBuf source) {
    return new DataVolume(
        source.readLong(), source.readLong(), source.readLong(), source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(deviceId).writeLong(sizeBytes).writeLong(budgetBytes);
    target.writeBoolean(hasSeparateWitness);
  }
}
