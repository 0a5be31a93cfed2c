package io.pomelo.broker.history;

import io.pomelo.broker.queue.GivenUpQueues;
import io.pomelo.broker.queue.GivenUpQueues.GivenUpQueue;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.history.MessagePage;
import io.pomelo.protocol.history.SharedHistory;
import io.pomelo.protocol.history.SharedPage;
import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.PartShare;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.QueueLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Reads, in the source of a move, the history of the given-up queues that share an index. */
final class SharedHistoryReader {
  private record Sibling(GivenUpQueue queue, QueueLayout layout, IndexPart part) {}

  private final GivenUpQueues givenUpQueues;
  private final QueueIndexStore indexStore;
  private final PageReader reader;

  SharedHistoryReader(QueueTable queues, PageReader reader) {
    givenUpQueues = queues.getMoves().getGivenUpQueues();
    indexStore = queues.getIndexStore();
    this.reader = reader;
  }

  /** Returns those of the sorted {@code members} that go into one page with the one at an index. */
  static <T> List<T> selectBlock(List<T> members, int index) {
    int start = index - index % SharedPage.MAX_MEMBER_COUNT;
    return members.subList(start, Math.min(members.size(), start + SharedPage.MAX_MEMBER_COUNT));
  }

  /** Calls one of the callbacks, possibly before it returns. */
  void readHistory(
      GivenUpQueue queue,
      SharedHistory.Query query,
      Consumer<SharedHistory> onRead,
      Consumer<IOException> onFailure) {
    QueueLayout layout = indexStore.getLayout(queue.layoutId());
    IndexPart part = layout.findPart(query.offset());
    if (!(part instanceof IndexPart.Local)) {
      onRead.accept(SharedHistory.NONE);
      return;
    }
    PartShare share = PartShare.findKeyedShare(layout, part);
    List<Sibling> siblings =
        share == null ? List.of(new Sibling(queue, layout, part)) : listSiblings(queue, share);
    if (siblings.size() == 1 && !query.isSplit()) {
      onRead.accept(SharedHistory.NONE);
      return;
    }
    PageReader.Callback callback =
        new PageReader.Callback() {
          @Override
          public void onPage(MessagePage page) {
            onRead.accept(new SharedHistory(page, describeSiblings(siblings), share != null));
          }

          @Override
          public void onFailure(IOException failure) {
            onFailure.accept(failure);
          }
        };
    if (share == null) {
      OffsetRange range = new OffsetRange(query.offset(), part.endOffset());
      reader.readPage(queue.layoutId(), range, 0, query.maxBytes(), callback);
    } else {
      reader.readSharedPage(
          siblings.stream()
              .map(
                  sibling ->
                      new PageReader.SharedQueue(
                          PartShare.getShare(sibling.layout(), sibling.part()),
                          new SharedPage.Member(0, query.offset(), sibling.part().endOffset())))
              .toList(),
          query.maxBytes(),
          callback);
    }
  }

  private List<Sibling> listSiblings(GivenUpQueue queue, PartShare share) {
    List<Sibling> siblings = new ArrayList<>();
    Sibling first = new Sibling(queue, share.layout(), share.part());
    siblings.add(first);
    for (int layoutId : indexStore.listQueueIds(share.part())) {
      GivenUpQueue other = givenUpQueues.findQueueByLayoutId(layoutId);
      if (other == null
          || layoutId == queue.layoutId()
          || other.isAncestor()
          || other.ownerGroupId() != queue.ownerGroupId()) {
        continue;
      }
      QueueLayout layout = indexStore.getLayout(layoutId);
      layout.parts().stream()
          .filter(part -> part.endOffset() > share.part().startOffset())
          .map(part -> PartShare.findKeyedShare(layout, part))
          .filter(otherShare -> otherShare != null && otherShare.getKey().equals(share.getKey()))
          .findFirst()
          .ifPresent(otherShare -> siblings.add(new Sibling(other, layout, otherShare.part())));
    }
    siblings.sort(Comparator.comparingLong(sibling -> sibling.queue().hashRange().start()));
    return selectBlock(siblings, siblings.indexOf(first));
  }

  /** Runs after the read, because a release during it must not pass for an expiry. */
  private List<SharedHistory.Queue> describeSiblings(List<Sibling> siblings) {
    List<SharedHistory.Queue> described = new ArrayList<>();
    for (Sibling sibling : siblings) {
      GivenUpQueue queue = givenUpQueues.findQueueByLayoutId(sibling.queue().layoutId());
      List<IndexPart> parts = sibling.layout().parts();
      int index = parts.indexOf(sibling.part());
      if (queue != null) {
        described.add(
            new SharedHistory.Queue(
                queue.id(),
                queue.hashRange(),
                Math.max(queue.releasedOffset(), index == 0 ? 0 : parts.get(index - 1).endOffset()),
                sibling.part().endOffset()));
      }
    }
    return described;
  }
}
