package io.pomelo.storage.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * What one replica holds of the data that a repair needs.
 *
 * @param content a heap buffer that needs no release. Its layout depends on the store
 */
public record DataCopy(Status status, ByteBuf content) implements Encodable {
  /** The ordinal is the wire code. */
  public enum Status {
    INTACT,
    /** The replica's copy is damaged too. Parts of the content may be usable. */
    DAMAGED,
    /** The replica has not stored or applied the data yet. */
    ABSENT,
    /** The replica has deleted the data, which its state no longer needs. */
    DISCARDED
  }

  /** Creates a copy without content. */
  public DataCopy(Status status) {
    this(status, Unpooled.EMPTY_BUFFER);
  }

  /** Decodes the rest of {@code source}. */
  public static DataCopy decode(ByteBuf source) {
    int code = source.readUnsignedByte();
    if (code >= Status.values().length) {
      throw Wire.newMalformedException("copy status " + code + " is unknown");
    }
    return new DataCopy(
        Status.values()[code], Unpooled.wrappedBuffer(ByteBufUtil.getBytes(source)));
  }

  @Override
  @SuppressWarnings("EnumOrdinal")
  public void encode(ByteBuf target) {
    target.writeByte(status.ordinal()).writeBytes(content.slice());
  }
}
