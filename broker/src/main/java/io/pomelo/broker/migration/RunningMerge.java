package io.pomelo.broker.migration;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.OffsetMapping;
import io.pomelo.broker.consumer.state.SubscriptionRemapper.Segment;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.transaction.FifoMerger.DeferredMessage;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The replicated state of a merge between its BEGIN_MERGE and its end. */
final class RunningMerge implements Encodable {
  /** The offsets of one queue that the merge copies. */
  static final class Source implements Encodable {
    final int queueId;

    /** The queue's end when the merge began. */
    final long endOffset;

    /** False if the queue has no message, or is open and keeps its offsets. */
    final boolean isCopied;

    /** The offset of the first copied entry; {@code endOffset} while there is none. */
    long startOffset;

    Source(int queueId, long endOffset, boolean isCopied) {
      this.queueId = queueId;
      this.endOffset = endOffset;
      this.isCopied = isCopied;
      startOffset = endOffset;
    }

    static Source decode(ByteBuf buffer) {
      Source source = new Source(buffer.readInt(), Wire.readVarLong(buffer), buffer.readBoolean());
      source.startOffset = Wire.readVarLong(buffer);
      return source;
    }

    boolean hasCopiedEntries() {
      return startOffset < endOffset;
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarLong(target.writeInt(queueId), endOffset);
      Wire.writeVarLong(target.writeBoolean(isCopied), startOffset);
    }
  }

  final MergePlan plan;

  /** The position of the BEGIN_MERGE, which identifies the merge. */
  final long beginPosition;

  final long beginTimestampMs;

  /** See {@link SealedQueueMerger#computeHoldDigest}. */
  final long holdDigest;

  /** By rank. */
  final List<Source> sources;

  final List<DeferredMessage> deferred = new ArrayList<>();
  private int rank;
  private long cursorOffset;
  private long lowestRecordPosition = Long.MAX_VALUE;

  RunningMerge(
      MergePlan plan,
      long beginPosition,
      long beginTimestampMs,
      long holdDigest,
      List<Source> sources) {
    this.plan = plan;
    this.beginPosition = beginPosition;
    this.beginTimestampMs = beginTimestampMs;
    this.holdDigest = holdDigest;
    this.sources = sources;
    skipFinishedSources();
  }

  static RunningMerge decode(ByteBuf source, QueueTable queues, int groupId) {
    RunningMerge merge =
        new RunningMerge(
            Objects.requireNonNull(
                MergePlan.create(queues.findTopicById(source.readInt()), groupId)),
            source.readLong(),
            source.readLong(),
            source.readLong(),
            Wire.readList(source, Source::decode));
    merge.deferred.addAll(Wire.readList(source, DeferredMessage::decode));
    merge.rank = Wire.readVarInt(source);
    merge.cursorOffset = Wire.readVarLong(source);
    merge.lowestRecordPosition = source.readLong();
    return merge;
  }

  @Override
  public void encode(ByteBuf target) {
    target
        .writeInt(getTopicId())
        .writeLong(beginPosition)
        .writeLong(beginTimestampMs)
        .writeLong(holdDigest);
    Wire.writeList(target, sources);
    Wire.writeList(target, deferred);
    Wire.writeVarInt(target, rank);
    Wire.writeVarLong(target, cursorOffset);
    target.writeLong(lowestRecordPosition);
  }

  int getTopicId() {
    return plan.getTopic().topicId();
  }

  /** Returns the rank of the queue that is being copied. */
  int getRank() {
    return rank;
  }

  long getCursorOffset() {
    return cursorOffset;
  }

  long getLowestRecordPosition() {
    return lowestRecordPosition;
  }

  boolean isCopyComplete() {
    return rank == sources.size();
  }

  boolean continuesWith(MergePage page) {
    return page.mergeId() == beginPosition
        && page.rank() == rank
        && page.cursorOffset() == cursorOffset;
  }

  /** Moves the cursor past {@code page}. */
  void addPage(MergePage page) {
    Source source = sources.get(rank);
    if (!page.isEmpty()) {
      source.startOffset = Math.min(source.startOffset, page.startOffset());
    }
    lowestRecordPosition =
        page.entries().stream()
            .mapToLong(MergePage.Entry::position)
            .reduce(lowestRecordPosition, Math::min);
    deferred.addAll(page.deferred());
    cursorOffset = page.endOffset();
    skipFinishedSources();
  }

  /**
   * Returns the segments of each open queue, whose first offset is {@code startOffset}. The last
   * one reaches the queue's present end, which {@code indexStore} must not have shifted yet.
   */
  Map<Integer, List<Segment>> computeSegments(long startOffset, QueueIndexStore indexStore) {
    Map<Integer, List<Segment>> segmentsByTargetId = new TreeMap<>();
    plan.getOpenQueues()
        .forEach(queue -> segmentsByTargetId.put(queue.queueId(), new ArrayList<>()));
    for (QueueMetadata queue : plan.getQueues()) {
      Source source = sources.get(plan.getRank(queue.queueId()));
      for (QueueMetadata target :
          source.isCopied ? plan.listTargets(queue) : List.<QueueMetadata>of()) {
        List<Segment> segments = Objects.requireNonNull(segmentsByTargetId.get(target.queueId()));
        long nextOffset =
            segments.isEmpty() ? startOffset : segments.getLast().mapping().getMappedEndOffset();
        segments.add(
            new Segment(
                source.queueId,
                new OffsetMapping(
                    target.hashRange(),
                    source.startOffset,
                    indexStore.getEndOffset(source.queueId),
                    nextOffset - source.startOffset)));
      }
    }
    return segmentsByTargetId;
  }

  private void skipFinishedSources() {
    while (rank < sources.size()
        && (!sources.get(rank).isCopied || cursorOffset >= sources.get(rank).endOffset)) {
      rank++;
      cursorOffset = 0;
    }
  }
}
