package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import java.time.Duration;

/** The settings of a topic that can be altered. */
public record TopicConfig(long retentionMs, TransactionOrder transactionOrder)
    implements Encodable {
  public static final TopicConfig DEFAULT =
      new TopicConfig(Duration.ofDays(3).toMillis(), TransactionOrder.PREPARE);

  public TopicConfig {
    checkRetention(retentionMs);
  }

  public static TopicConfig decode(ByteBuf source) {
    return new TopicConfig(Wire.readVarLong(source), TransactionOrder.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, retentionMs);
    transactionOrder.encode(target);
  }

  static void checkRetention(long retentionMs) {
    if (retentionMs <= 0) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT, "retention is " + retentionMs + " ms, but must be positive");
    }
  }
}
