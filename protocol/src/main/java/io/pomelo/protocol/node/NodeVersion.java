package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;

/**
 * What a node runs.
 *
 * @param maxFormatVersion the highest {@link FormatVersion} that the node reports to its groups
 * @param groupFormatVersion the version that the node's broker group uses
 */
public record NodeVersion(String release, int maxFormatVersion, int groupFormatVersion)
    implements Encodable {
  /** The only release that reports no version. */
  public static final NodeVersion FIRST_RELEASE =
      new NodeVersion("0.1.0", FormatVersion.V1, FormatVersion.V1);

  /** Throws UNSUPPORTED_REQUEST if node {@code nodeId} lacks {@code requiredFormatVersion}. */
  public void checkSupport(int nodeId, int requiredFormatVersion) {
    if (maxFormatVersion < requiredFormatVersion) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_REQUEST,
          "node %d runs release %s, which lacks format version %d and cannot work with this release; stop all nodes for the upgrade, or upgrade them to 0.3.0 first"
              .formatted(nodeId, release, requiredFormatVersion));
    }
  }

  static NodeVersion decodeOptional(ByteBuf source) {
    return source.isReadable()
        ? new NodeVersion(
            Wire.readString(source), source.readUnsignedByte(), source.readUnsignedByte())
        : FIRST_RELEASE;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, release);
    target.writeByte(maxFormatVersion).writeByte(groupFormatVersion);
  }
}
