package io.pomelo.protocol.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * READ_HISTORY_MESSAGES: reads messages of a queue that the group has handed over. The response is
 * a {@link MessagePage}, which may end before the last offset.
 *
 * @param targetQueueId the queue id that the records get
 * @param offsets ascending
 * @param sharedQuery asks for a {@link SharedHistory} instead. {@code offsets} is then empty, which
 *     release 0.4.0 refuses with INVALID_ARGUMENT
 */
public record ReadHistoryMessagesRequest(
    HistorySource source,
    int targetQueueId,
    List<Long> offsets,
    SharedHistory.@Nullable Query sharedQuery)
    implements Encodable {
  public static ReadHistoryMessagesRequest decode(ByteBuf source) {
    return new ReadHistoryMessagesRequest(
        HistorySource.decode(source),
        source.readInt(),
        Wire.readList(source, MessagePage.MAX_OFFSET_COUNT, Wire::readVarLong),
        source.isReadable() ? SharedHistory.Query.decode(source) : null);
  }

  @Override
  public void encode(ByteBuf target) {
    source.encode(target);
    Wire.writeList(target.writeInt(targetQueueId), offsets, Wire::writeVarLong);
    if (sharedQuery != null) {
      sharedQuery.encode(target);
    }
  }
}
