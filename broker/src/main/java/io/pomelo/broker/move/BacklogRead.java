package io.pomelo.broker.move;

import io.pomelo.broker.history.PageReader;
import io.pomelo.broker.shard.MoveParticipant;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.history.MessagePage;
import io.pomelo.protocol.history.SharedPage;
import io.pomelo.protocol.move.PageItems;
import io.pomelo.protocol.move.ReadShardRequest;
import io.pomelo.storage.index.PartShare;
import io.pomelo.storage.index.QueueLayout;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds the next messages of a shard's queues to one page, up to the ends that they have now. */
final class BacklogRead {
  /** A shard can have thousands of queues with a few new messages each. */
  private static final int MAX_PARALLEL_READS = 16;

  /** {@code share} is set if siblings may have messages between those of the queue. */
  private record QueueRead(MovingShard.Queue queue, OffsetRange range, @Nullable PartShare share) {}

  private final MoveContext context;
  private final PageItems items;
  private final int maxBytes;
  private final Consumer<IOException> failureHandler;
  private final boolean acceptsSharedPages;

  /** Each element is one queue, or the siblings whose next offsets are in one inherited index. */
  private final ArrayDeque<List<QueueRead>> remainingReads = new ArrayDeque<>();

  /** Those of {@link #remainingReads} that further siblings may join. */
  private final Map<PartShare.Key, List<QueueRead>> sharedReadsByKey = new HashMap<>();

  private int activeReadCount;

  BacklogRead(
      MoveContext context,
      MovingShard shard,
      ReadShardRequest read,
      PageItems items,
      Consumer<IOException> failureHandler) {
    this.context = context;
    this.items = items;
    this.failureHandler = failureHandler;
    maxBytes = read.maxBytes();
    acceptsSharedPages = read.acceptsSharedPages();
    for (int index = 0; index < shard.queues().size(); index++) {
      MovingShard.Queue queue = shard.queues().get(index);
      long offset = read.nextOffsets().get(index);
      long endOffset = context.queues().getIndexStore().getEndOffset(queue.sourceQueueId());
      if (maxBytes == 0
          ? offset != ReadShardRequest.NOT_STARTED
              && findLiveOffset(context, queue, endOffset) >= offset
          : offset == ReadShardRequest.NOT_STARTED) {
        offset = findLiveOffset(context, queue, endOffset);
        items.addQueueStart(
            queue.targetQueueId(),
            context.queues().getIndexStore().getStartOffset(queue.sourceQueueId()),
            offset);
      }
      addRead(queue, offset, endOffset);
    }
  }

  /** Returns the number of messages that a copy of the backlog would have if it began now. */
  static long countBacklog(MoveContext context, MovingShard shard) {
    long messageCount = 0;
    for (MovingShard.Queue queue : shard.queues()) {
      long endOffset = context.queues().getIndexStore().getEndOffset(queue.sourceQueueId());
      long liveOffset = findLiveOffset(context, queue, endOffset);
      if (liveOffset < endOffset) {
        messageCount += countMessages(context, queue, new OffsetRange(liveOffset, endOffset));
      }
    }
    return messageCount;
  }

  boolean isReading() {
    return activeReadCount > 0;
  }

  /** Starts the next reads, and returns false if there are none. */
  boolean startReads() {
    int count = Math.min(remainingReads.size(), MAX_PARALLEL_READS);
    for (int i = 0; i < count; i++) {
      List<QueueRead> reads = remainingReads.remove();
      int readBytes = (int) Math.max(1, (maxBytes - items.getCost()) / count);
      PartShare share = reads.getFirst().share();
      if (share != null) {
        sharedReadsByKey.remove(share.getKey(), reads);
      }
      if (reads.size() == 1) {
        startRead(reads.getFirst(), readBytes);
      } else {
        startSharedRead(reads, readBytes);
      }
    }
    return count > 0;
  }

  long countRemainingOffsets() {
    return remainingReads.stream()
        .flatMap(List::stream)
        .mapToLong(read -> countMessages(context, read.queue(), read.range()))
        .sum();
  }

  private static long countMessages(
      MoveContext context, MovingShard.Queue queue, OffsetRange range) {
    return context.queues().getCounter().countMessages(queue.sourceQueueId(), List.of(range));
  }

  /** Returns the offset below which the messages follow as history. */
  private static long findLiveOffset(MoveContext context, MovingShard.Queue queue, long endOffset) {
    long historyOffset = context.queues().getIndexStore().getStartOffset(queue.sourceQueueId());
    long liveOffset = endOffset;
    for (MoveParticipant participant : context.participants().values()) {
      liveOffset = Math.min(liveOffset, participant.getLiveStartOffset(queue.sourceQueueId()));
    }
    return Math.clamp(liveOffset, historyOffset, endOffset);
  }

  private void addRead(MovingShard.Queue queue, long startOffset, long endOffset) {
    if (startOffset >= endOffset) {
      return;
    }
    QueueLayout layout = context.queues().getIndexStore().getLayout(queue.sourceQueueId());
    PartShare share =
        acceptsSharedPages ? PartShare.findKeyedShare(layout, layout.findPart(startOffset)) : null;
    List<QueueRead> reads = share == null ? null : sharedReadsByKey.get(share.getKey());
    if (reads == null || reads.size() == SharedPage.MAX_MEMBER_COUNT) {
      reads = new ArrayList<>(1);
      remainingReads.add(reads);
      if (share != null) {
        sharedReadsByKey.put(share.getKey(), reads);
      }
    }
    reads.add(new QueueRead(queue, new OffsetRange(startOffset, endOffset), share));
  }

  private void startRead(QueueRead read, int readBytes) {
    MovingShard.Queue queue = read.queue();
    context
        .history()
        .getReader()
        .readPage(
            queue.sourceQueueId(),
            read.range(),
            queue.targetQueueId(),
            readBytes,
            beginRead(
                List.of(read),
                page -> {
                  items.addMessages(queue.targetQueueId(), page);
                  addRead(queue, page.endOffset(), read.range().endOffset());
                }));
  }

  private void startSharedRead(List<QueueRead> reads, int readBytes) {
    context
        .history()
        .getReader()
        .readSharedPage(
            reads.stream().map(BacklogRead::toSharedQueue).toList(),
            readBytes,
            beginRead(reads, page -> addSharedPage(reads, page)));
  }

  private void addSharedPage(List<QueueRead> reads, MessagePage page) {
    List<SharedPage.Member> members = new ArrayList<>();
    for (QueueRead read : reads) {
      SharedPage.Member member = toSharedQueue(read).member().truncateAt(page.endOffset());
      if (member.startOffset() < member.endOffset()) {
        members.add(member);
      }
      addRead(
          read.queue(),
          Math.max(member.startOffset(), member.endOffset()),
          read.range().endOffset());
    }
    items.addSharedMessages(new SharedPage(page, members));
  }

  private static PageReader.SharedQueue toSharedQueue(QueueRead read) {
    PartShare share = Objects.requireNonNull(read.share());
    return new PageReader.SharedQueue(
        share,
        new SharedPage.Member(
            read.queue().targetQueueId(),
            read.range().startOffset(),
            Math.min(read.range().endOffset(), share.part().endOffset())));
  }

  /** Counts a read as active, and returns its callback. */
  private PageReader.Callback beginRead(List<QueueRead> reads, Consumer<MessagePage> pageHandler) {
    activeReadCount++;
    return new PageReader.Callback() {
      @Override
      public void onPage(MessagePage page) {
        activeReadCount--;
        // Each of the parallel reads may have ended with a record of the largest size.
        if (items.getCost() < maxBytes) {
          pageHandler.accept(page);
        } else {
          remainingReads.add(reads);
        }
      }

      @Override
      public void onFailure(IOException failure) {
        activeReadCount--;
        failureHandler.accept(failure);
      }
    };
  }
}
