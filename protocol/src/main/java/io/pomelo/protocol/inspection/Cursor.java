package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** Where a page starts. Its two numbers have a meaning only for the request that returned it. */
public record Cursor(long major, long minor) implements Encodable {
  public static final Cursor START = new Cursor(0, 0);

  public Cursor {
    if (major < 0 || minor < 0) {
      throw Wire.newMalformedException("cursor (" + major + ", " + minor + ") is negative");
    }
  }

  public static Cursor decode(ByteBuf source) {
    return new Cursor(Wire.readVarLong(source), Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, major);
    Wire.writeVarLong(target, minor);
  }
}
