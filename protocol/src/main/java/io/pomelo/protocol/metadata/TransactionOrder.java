package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** The moment at which a transactional message takes its position among its key's messages. */
public enum TransactionOrder implements Encodable {
  /** When the half message is acknowledged. Later messages of the key wait for the decision. */
  PREPARE,
  /** When the transaction commits. Nothing waits for the decision. */
  COMMIT;

  public static TransactionOrder decode(ByteBuf source) {
    int code = source.readUnsignedByte();
    return switch (code) {
      case 0 -> PREPARE;
      case 1 -> COMMIT;
      default -> throw Wire.newMalformedException("unknown transaction order " + code);
    };
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeByte(this == PREPARE ? 0 : 1);
  }
}
