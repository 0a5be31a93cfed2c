package io.pomelo.protocol.memory;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * What earlier splits and moves occupy of one broker group's {@link MemoryUse#METADATA}, and what
 * further ones would add. An <i>entry</i> is a queue's layout, its ancestry, its member of a
 * lineage, or a given-up queue. A <i>part</i> is one of a layout.
 *
 * @param topics in the order of the {@link ReserveQueuesRequest} that this answers
 */
public record LayoutUsage(long usedBytes, List<Topic> topics) implements Encodable {
  private static final int ENTRY_BYTES = 160;

  /** The queues that share a part share its object too. */
  private static final int PART_BYTES = 64;

  /** A layout, an ancestry and a member of a lineage. */
  private static final int SPLIT_QUEUE_ENTRIES = 3;

  /** A layout, and an ancestry in the target or a given-up queue in the source. */
  private static final int MOVED_QUEUE_ENTRIES = 2;

  /** The remote prefix, its copy, and the backlog. */
  private static final int IMPORTED_QUEUE_PARTS = 3;

  /**
   * The queues of one topic in the group.
   *
   * @param unsplitCount the queues that are in no lineage
   * @param remoteCount the queues whose history is still to be copied
   */
  public record Topic(int maxPartCount, int unsplitCount, int remoteCount) implements Encodable {
    /** Stands for a topic without queues, and for the answer of release 0.4.0. */
    public static final Topic EMPTY = new Topic(0, 0, 0);

    static Topic decode(ByteBuf source) {
      return new Topic(Wire.readVarInt(source), Wire.readVarInt(source), Wire.readVarInt(source));
    }

    /** Each child inherits its parent's parts, and both get one for the parent's own index. */
    public long computeSplitBytes(long childCount) {
      return computeBytes(
          SPLIT_QUEUE_ENTRIES * (childCount + Math.min(childCount, unsplitCount)),
          childCount * (maxPartCount + 2L));
    }

    public long computeExportBytes(long queueCount) {
      return computeBytes(MOVED_QUEUE_ENTRIES * queueCount, queueCount);
    }

    /** A copy can have a part for each one of {@code source}, also that of an earlier move. */
    public long computeImportBytes(long queueCount, Topic source) {
      return computeBytes(
          MOVED_QUEUE_ENTRIES * queueCount,
          IMPORTED_QUEUE_PARTS * queueCount + (queueCount + remoteCount) * source.maxPartCount());
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, maxPartCount);
      Wire.writeVarInt(target, unsplitCount);
      Wire.writeVarInt(target, remoteCount);
    }
  }

  public static long computeBytes(long entryCount, long partCount) {
    return entryCount * ENTRY_BYTES + partCount * PART_BYTES;
  }

  /** Reads the end of a response, which release 0.4.0 omits. */
  public static LayoutUsage decodeOptional(ByteBuf source) {
    return source.isReadable()
        ? new LayoutUsage(Wire.readVarLong(source), Wire.readList(source, Topic::decode))
        : new LayoutUsage(0, List.of());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, usedBytes);
    Wire.writeList(target, topics);
  }
}
