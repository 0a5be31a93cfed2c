package io.pomelo.protocol.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * What one group knows of the items of an {@link OwnerRequest}.
 *
 * @param ownershipVersion changes whenever the group gains or loses a shard, or is {@link
 *     #UNDECIDED}
 * @param topologyVersion shows whether the asker knows every group that this one knows
 */
public record OwnerResponse(long ownershipVersion, long topologyVersion, List<Result> results)
    implements Encodable {
  /** The group may own a shard without knowing it, or its shards changed during the request. */
  public static final long UNDECIDED = -1;

  /** A result that is not final holds only if no other group has a final one. */
  public record Result(ErrorCode errorCode, boolean isFinal) implements Encodable {
    static Result decode(ByteBuf source) {
      return new Result(Wire.readErrorCode(source), source.readBoolean());
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeErrorCode(target, errorCode);
      target.writeBoolean(isFinal);
    }
  }

  public static OwnerResponse decode(ByteBuf source) {
    return new OwnerResponse(
        source.readLong(), source.readLong(), Wire.readList(source, Result::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeLong(ownershipVersion).writeLong(topologyVersion), results);
  }
}
