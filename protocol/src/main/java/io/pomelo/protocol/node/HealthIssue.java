package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/** A problem that a node observes, with a message for operators. */
public record HealthIssue(HealthCause cause, String message) implements Encodable {
  private static final List<HealthCause> CAUSES = List.of(HealthCause.values());

  public static HealthIssue decode(ByteBuf source) {
    int causeCode = source.readUnsignedByte();
    if (causeCode >= CAUSES.size()) {
      throw Wire.newMalformedException("unknown health cause " + causeCode);
    }
    return new HealthIssue(CAUSES.get(causeCode), Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeByte(CAUSES.indexOf(cause));
    Wire.writeString(target, message);
  }
}
