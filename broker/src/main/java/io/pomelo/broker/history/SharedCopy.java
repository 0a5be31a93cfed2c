package io.pomelo.broker.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.history.MessagePage;
import io.pomelo.protocol.history.SharedHistory;
import io.pomelo.protocol.history.SharedPage;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.KeyFilter;
import io.pomelo.storage.index.OwnerIndex;
import io.pomelo.storage.index.QueueLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The queues of this group that copy one {@link SharedHistory} together, in one command. */
final class SharedCopy {
  private record Member(SharedPage.Member offsets, HashRange hashRange, HistorySource source) {}

  private final MessagePage page;
  private final List<Member> members;

  private SharedCopy(MessagePage page, List<Member> members) {
    this.page = page;
    this.members = members;
  }

  /** Returns whether a queue of this group has only keyed messages of its parent's history. */
  static boolean isSplitHere(QueueLayout layout, IndexPart.Remote remote) {
    KeyFilter filter = layout.filter();
    return filter != null && filter.findKeyRange(remote.endOffset()) != null;
  }

  /**
   * Returns null if the queue {@code queueId}, for which {@code history} was read, must be copied
   * alone.
   *
   * @param mayCopy selects the queues whose history is to be copied at all
   */
  static @Nullable SharedCopy findCopy(
      QueueTable queues,
      int groupId,
      int queueId,
      SharedHistory history,
      Predicate<Integer> mayCopy) {
    TopicMetadata topic = queues.findTopic(queueId);
    IndexPart.Remote first = queues.getIndexStore().getLayout(queueId).findRemotePart();
    if (topic == null || first == null) {
      return null;
    }
    List<Member> members = new ArrayList<>();
    for (SharedHistory.Queue source : history.queues()) {
      for (QueueMetadata queue : topic.listOpenQueues(source.hashRange())) {
        QueueLayout layout = queues.getIndexStore().getLayout(queue.queueId());
        IndexPart.Remote remote = queue.groupId() == groupId ? layout.findRemotePart() : null;
        if (remote != null
            && remote.source().groupId() == first.source().groupId()
            && remote.source().id().equals(source.id())
            && remote.source().hashRange().equals(source.hashRange())
            && remote.startOffset() >= source.startOffset()
            && remote.startOffset() < source.endOffset()
            && (history.isKeyed() || isSplitHere(layout, remote))
            && mayCopy.test(queue.queueId())) {
          long endOffset = Math.min(remote.endOffset(), source.endOffset());
          members.add(
              new Member(
                  new SharedPage.Member(queue.queueId(), remote.startOffset(), endOffset),
                  queue.hashRange(),
                  remote.source()));
        }
      }
    }
    members.sort(Comparator.comparingLong(member -> member.hashRange().start()));
    int index =
        members.stream().map(member -> member.offsets().queueId()).toList().indexOf(queueId);
    return index < 0
        ? null
        : new SharedCopy(history.page(), SharedHistoryReader.selectBlock(members, index));
  }

  /**
   * Returns the member that is furthest behind the page, or NO_QUEUE. The copy must begin with it,
   * or it would need a pass of its own.
   */
  int findLaggingQueueId() {
    return members.stream()
        .map(Member::offsets)
        .filter(member -> member.startOffset() < page.startOffset())
        .min(Comparator.comparingLong(SharedPage.Member::startOffset))
        .map(SharedPage.Member::queueId)
        .orElse(QueueTable.NO_QUEUE);
  }

  /** Returns the body of IMPORT_SHARED_HISTORY, with the records that the members lack. */
  Encodable createCommand() {
    List<Member> reached =
        members.stream()
            .filter(member -> member.offsets().startOffset() < page.endOffset())
            .toList();
    OwnerIndex<Member> owners = new OwnerIndex<>(reached, Member::hashRange);
    ByteBuf records = page.messages();
    ByteBuf messages = Unpooled.buffer(page.getByteCount());
    page.visitMessages(
        (offset, index) -> {
          Member owner =
              owners.findOwner(
                  MessageRecord.getKeyHash(records, index),
                  member -> member.offsets().containsOffset(offset));
          if (owner != null) {
            RecordOrigin.appendCopy(
                messages.writeLong(offset),
                records,
                index,
                owner.offsets().queueId(),
                Objects.requireNonNull(RecordOrigin.findOrigin(records, index)));
          }
        });
    SharedPage shared =
        new SharedPage(
            new MessagePage(page.startOffset(), page.retainedOffset(), page.endOffset(), messages),
            reached.stream().map(member -> member.offsets().truncateAt(page.endOffset())).toList());
    return target -> {
      shared.encode(target);
      Wire.writeList(target, reached.stream().map(Member::source).toList());
    };
  }
}
