package io.pomelo.raft.export;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.storage.log.LogPoint;

/**
 * READ_LOG. The response is whole entries after {@code previous}, which need not be committed. It
 * is empty unless the log has that point and an entry after it.
 */
public record ReadLogRequest(LogPoint previous) implements Encodable {
  public static ReadLogRequest decode(ByteBuf source) {
    return new ReadLogRequest(LogPoint.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    previous.encode(target);
  }
}
