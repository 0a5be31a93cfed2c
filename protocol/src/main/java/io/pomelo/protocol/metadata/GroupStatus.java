package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/** Whether a broker group stays in its cluster. */
public enum GroupStatus implements Encodable {
  ACTIVE,
  /**
   * The group is removed once it is empty. A message expires as soon as all subscriptions
   * acknowledge it.
   */
  DRAINING,
  /**
   * As {@link #DRAINING}, but acknowledged messages stay available for replay until retention
   * expires them.
   */
  DRAINING_BY_RETENTION;

  private static final List<GroupStatus> VALUES = List.of(values());

  public static GroupStatus decode(ByteBuf source) {
    return Wire.readEnum(source, VALUES);
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeByte(VALUES.indexOf(this));
  }
}
