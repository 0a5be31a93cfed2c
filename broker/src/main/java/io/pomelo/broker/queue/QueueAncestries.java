package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.OffsetEpoch;
import io.pomelo.protocol.consumer.QueueAncestry;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What splits and moves mean for the offsets that Remoting clients keep. Only a queue that was
 * split, opened by a split or imported has an entry, so the table is empty below format version 4.
 */
final class QueueAncestries {
  private static final String SECTION = "queue-ancestries";

  /**
   * The state of one queue.
   *
   * @param epochs those up to log {@code position}; empty if they follow from the topic's name
   */
  record Entry(QueueAncestry ancestry, List<OffsetEpoch> epochs, long position)
      implements Encodable {
    static final Entry NONE = new Entry(QueueAncestry.NONE, List.of(), 0);

    static Entry decode(ByteBuf source) {
      return new Entry(
          QueueAncestry.decode(source),
          Wire.readList(source, OffsetEpoch::decode),
          source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      ancestry.encode(target);
      Wire.writeList(target, epochs);
      target.writeLong(position);
    }
  }

  private final Map<Integer, Entry> entriesByQueueId = new TreeMap<>();

  QueueAncestries(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    // Children share their parent's epochs, as they did before the checkpoint.
    Map<List<OffsetEpoch>, List<OffsetEpoch>> distinctEpochs = new HashMap<>();
    while (section != null && section.isReadable()) {
      int queueId = section.readInt();
      Entry entry = Entry.decode(section);
      entriesByQueueId.put(
          queueId,
          new Entry(
              entry.ancestry(),
              distinctEpochs.computeIfAbsent(entry.epochs(), Function.identity()),
              entry.position()));
    }
  }

  Entry getEntry(int queueId) {
    return entriesByQueueId.getOrDefault(queueId, Entry.NONE);
  }

  void putEntry(int queueId, Entry entry) {
    entriesByQueueId.put(queueId, entry);
  }

  /** Records {@code split} at the parent's end {@code offset}, and returns each child's entry. */
  Entry splitQueue(QueueSplit split, long offset, List<OffsetEpoch> parentEpochs, long position) {
    Entry parent = getEntry(split.parent().queueId());
    QueueAncestry ancestry = parent.ancestry();
    putEntry(
        split.parent().queueId(),
        new Entry(
            new QueueAncestry(ancestry.parentIndex(), ancestry.inheritedEndOffset(), offset),
            parent.epochs(),
            parent.position()));
    return new Entry(new QueueAncestry(split.parent().index(), offset, 0), parentEpochs, position);
  }

  void removeQueue(int queueId) {
    entriesByQueueId.remove(queueId);
  }

  int getCount() {
    return entriesByQueueId.size();
  }

  long findHighestBase() {
    return entriesByQueueId.values().stream()
        .flatMap(entry -> entry.epochs().stream())
        .mapToLong(OffsetEpoch::base)
        .max()
        .orElse(0);
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (!entriesByQueueId.isEmpty()) {
      ByteBuf section = Unpooled.buffer();
      entriesByQueueId.forEach((queueId, entry) -> entry.encode(section.writeInt(queueId)));
      builder.addSection(SECTION, section);
    }
  }
}
