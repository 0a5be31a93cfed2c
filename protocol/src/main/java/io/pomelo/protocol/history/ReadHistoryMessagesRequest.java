package io.pomelo.protocol.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * READ_HISTORY_MESSAGES: reads messages of a queue that the group has handed over. The response is
 * a {@link MessagePage}, which may end before the last offset.
 *
 * @param targetQueueId the queue id that the records get
 * @param offsets ascending
 */
public record ReadHistoryMessagesRequest(
    HistorySource source, int targetQueueId, List<Long> offsets) implements Encodable {
  public static ReadHistoryMessagesRequest decode(ByteBuf source) {
    return new ReadHistoryMessagesRequest(
        HistorySource.decode(source),
        source.readInt(),
        Wire.readList(source, MessagePage.MAX_OFFSET_COUNT, Wire::readVarLong));
  }

  @Override
  public void encode(ByteBuf target) {
    source.encode(target);
    Wire.writeList(target.writeInt(targetQueueId), offsets, Wire::writeVarLong);
  }
}
