package io.pomelo.storage.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/** The layouts of the split and moved queues, and which of them read each stored row. */
final class LayoutTable {
  /** The map shrinks when its capacity is this many times its size, as after a deletion. */
  private static final int MAX_CAPACITY_FACTOR = 16;

  private static final String SECTION = "index-layouts";

  /** The queues that have a part in each row of one store. */
  static final class RowIndex {
    private final Int2ObjectHashMap<IntHashSet> queueIdsByRow = new Int2ObjectHashMap<>();

    final BitSet usedRows = new BitSet();

    /** The rows that may have entries to discard. It is local state. */
    final BitSet changedRows = new BitSet();

    int nextDiscardRow;

    private List<Integer> listQueueIds(int row) {
      IntHashSet queueIds = queueIdsByRow.get(row);
      return queueIds == null ? List.of() : queueIds.stream().sorted().toList();
    }

    private void addReader(int row, int queueId) {
      queueIdsByRow.computeIfAbsent(row, _ -> new IntHashSet()).add(queueId);
      usedRows.set(row);
    }

    private void removeReader(int row, int queueId) {
      IntHashSet queueIds = queueIdsByRow.get(row);
      if (queueIds != null && queueIds.remove(queueId) && queueIds.isEmpty()) {
        queueIdsByRow.remove(row);
        usedRows.clear(row);
      }
      changedRows.set(row);
    }
  }

  final RowIndex inheritedRows = new RowIndex();
  final RowIndex importedRows = new RowIndex();

  private final Int2ObjectHashMap<QueueLayout> layoutsByQueueId = new Int2ObjectHashMap<>();
  private final NavigableSet<Integer> remoteQueueIds = new TreeSet<>();
  private long partCount;

  LayoutTable(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    // Siblings share the objects of their parts, as they did before the checkpoint.
    Map<IndexPart, IndexPart> distinctParts = new HashMap<>();
    for (int count = section == null ? 0 : Wire.readCount(section);
        section != null && count > 0;
        count--) {
      int queueId = section.readInt();
      QueueLayout layout = QueueLayout.decode(section);
      putLayout(
          queueId,
          layout.withParts(
              layout.parts().stream()
                  .map(part -> distinctParts.computeIfAbsent(part, Function.identity()))
                  .toList()));
    }
  }

  QueueLayout getLayout(int queueId) {
    QueueLayout layout = layoutsByQueueId.isEmpty() ? null : layoutsByQueueId.get(queueId);
    return layout == null ? QueueLayout.PLAIN : layout;
  }

  boolean hasLayout(int queueId) {
    return !layoutsByQueueId.isEmpty() && layoutsByQueueId.containsKey(queueId);
  }

  void putLayout(int queueId, QueueLayout layout) {
    removeLayout(queueId);
    layoutsByQueueId.put(queueId, layout);
    partCount += layout.parts().size();
    for (IndexPart part : layout.parts()) {
      if (part instanceof IndexPart.Local local) {
        getRowIndex(local).addReader(local.row(), queueId);
      } else {
        remoteQueueIds.add(queueId);
      }
    }
  }

  void removeLayout(int queueId) {
    QueueLayout layout = layoutsByQueueId.remove(queueId);
    if (layout == null) {
      return;
    }
    if (layoutsByQueueId.size() < layoutsByQueueId.capacity() / MAX_CAPACITY_FACTOR) {
      layoutsByQueueId.compact();
    }
    partCount -= layout.parts().size();
    remoteQueueIds.remove(queueId);
    for (IndexPart part : layout.parts()) {
      if (part instanceof IndexPart.Local local) {
        getRowIndex(local).removeReader(local.row(), queueId);
      }
    }
  }

  /** Returns the count of layouts and parts. */
  long getElementCount() {
    return layoutsByQueueId.size() + partCount;
  }

  long getPartCount() {
    return partCount;
  }

  NavigableSet<Integer> getRemoteQueueIds() {
    return remoteQueueIds;
  }

  /** Returns a new list of the parts in {@code row} of the store that {@code rows} describes. */
  List<RowReaders.Reader> listReaders(RowIndex rows, int row) {
    List<RowReaders.Reader> readers = new ArrayList<>();
    for (int queueId : rows.listQueueIds(row)) {
      QueueLayout layout = getLayout(queueId);
      for (IndexPart part : layout.parts()) {
        if (part instanceof IndexPart.Local local
            && local.row() == row
            && getRowIndex(local).equals(rows)) {
          readers.add(RowReaders.Reader.ofPart(queueId, layout, local));
        }
      }
    }
    return readers;
  }

  List<Integer> listQueueIds(IndexPart.Local part) {
    return getRowIndex(part).listQueueIds(part.row());
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (layoutsByQueueId.isEmpty()) {
      return;
    }
    Map<Integer, QueueLayout> layouts = new Int2ObjectHashMap<>(layoutsByQueueId);
    builder.addSection(
        SECTION,
        _ -> {
          // Each child repeats its parts, so this can be too large to grow in a nearly full heap.
          ByteBuf section = Unpooled.directBuffer();
          Wire.writeList(
              section,
              layouts.keySet().stream().sorted().toList(),
              (target, queueId) ->
                  Objects.requireNonNull(layouts.get(queueId)).encode(target.writeInt(queueId)));
          return section;
        });
  }

  private RowIndex getRowIndex(IndexPart.Local part) {
    return part instanceof IndexPart.Imported ? importedRows : inheritedRows;
  }
}
