package io.pomelo.broker.consumer.membership;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The hashes of the broadcast consumers that another broker group has seen start without offsets.
 * They are not replicated: a consumer whose mark is lost receives older messages, and skips none.
 */
public final class NewConsumerMarks {
  private static final int MAX_MARK_COUNT = 4096;

  private final SequencedSet<Long> marks = new LinkedHashSet<>();

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.registerLeaderHandler(FrameType.MARK_NEW_CONSUMER, ByteBuf::readLong, this::addMark);
    dispatcher.registerLeaderHandler(
        FrameType.CHECK_NEW_CONSUMER,
        ByteBuf::readLong,
        (request, mark) -> request.sendResponse(body -> body.writeBoolean(marks.contains(mark))));
  }

  private void addMark(Request request, long mark) {
    marks.addLast(mark);
    if (marks.size() > MAX_MARK_COUNT) {
      marks.removeFirst();
    }
    request.sendResponse(Encodable.EMPTY);
  }
}
