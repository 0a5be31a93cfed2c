package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.log.CachedRange;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicated set of records that belong to another queue than the sealed one that they name. No
 * stored byte changes, so {@link #wrapReader} replaces the queue id whenever one is read.
 */
public final class RelocatedRecords implements BrokerComponent {
  /** Keeps the set at about 1.5 MB, which no budget accounts. */
  private static final int MAX_RECORD_COUNT = 16_384;

  private static final String SECTION_NAME = "relocated-records";

  /**
   * A record's queue.
   *
   * @param commandPosition one at which the queue existed. Unless the record {@code isHeld}, it
   *     became visible or was dropped before it
   */
  private record Relocation(long position, int queueId, long commandPosition, boolean isHeld)
      implements Encodable {
    static Relocation decode(ByteBuf source) {
      return new Relocation(
          source.readLong(), source.readInt(), source.readLong(), source.readBoolean());
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(position).writeInt(queueId).writeLong(commandPosition).writeBoolean(isHeld);
    }
  }

  private final NavigableMap<Long, Relocation> relocationsByPosition = new TreeMap<>();

  /** Saves all newer records the lookup. */
  private long maxPosition = -1;

  public RelocatedRecords(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION_NAME);
    if (section != null) {
      Wire.readList(section, Relocation::decode).forEach(this::putRelocation);
    }
  }

  public boolean containsRecord(long position) {
    return findRelocation(position) != null;
  }

  public int getFreeCount() {
    return Math.max(0, MAX_RECORD_COUNT - relocationsByPosition.size());
  }

  /** Assigns a held record to {@code queueId}, during apply. */
  public void relocateRecord(long position, int queueId, long commandPosition) {
    putRelocation(new Relocation(position, queueId, commandPosition, /* isHeld= */ true));
  }

  /** Forgets, during apply, the records that have expired or whose queue was deleted. */
  public void removeObsoleteRecords(QueueTable queues, LongPredicate isHeld, long commandPosition) {
    for (Relocation relocation : List.copyOf(relocationsByPosition.values())) {
      long position = relocation.position();
      int queueId = relocation.queueId();
      boolean hasExpired =
          (!relocation.isHeld()
                  && queues.getExpiredPosition(queueId) >= relocation.commandPosition())
              || (!isHeld.test(position) && !queues.hasRetainedMessages(queueId));
      // A merge changes the queue and the visible position of a message.
      if (queues.findTopic(queueId, position) == null
          || (hasExpired && !queues.getMerges().hasRedirections())) {
        relocationsByPosition.remove(position);
      } else if (relocation.isHeld() && !isHeld.test(position)) {
        putRelocation(new Relocation(position, queueId, commandPosition, /* isHeld= */ false));
      }
    }
  }

  /** Returns a log position at which the queue of the record at {@code position} existed. */
  long getQueuePosition(long position) {
    Relocation relocation = findRelocation(position);
    return relocation == null ? position : relocation.commandPosition();
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    if (!relocationsByPosition.isEmpty()) {
      List<Relocation> captured = List.copyOf(relocationsByPosition.values());
      builder.addSnapshotSection(SECTION_NAME, target -> Wire.writeList(target, captured));
    }
  }

  /**
   * Returns a reader whose {@code readRecords} and {@code readHeader} show each record's current
   * queue. Its cached bytes do not, so their user must check {@link #containsRecord}.
   */
  public RecordReader wrapReader(RecordReader stored) {
    return new RecordReader() {
      @Override
      public boolean copyCached(long position, int size, ByteBuf target) {
        return stored.copyCached(position, size, target);
      }

      @Override
      public long prefetchCached(long[] positions, int count) {
        return stored.prefetchCached(positions, count);
      }

      @Override
      public @Nullable CachedRange findCachedRange(long position) {
        return stored.findCachedRange(position);
      }

      @Override
      public void readRecords(
          long[] positions, int[] sizes, int[] checksums, int count, ReadCallback callback) {
        List<Consumer<ByteBuf>> edits = new ArrayList<>();
        int byteCount = 0;
        for (int i = 0; i < count; i++) {
          Relocation relocation = findRelocation(positions[i]);
          int index = byteCount;
          if (relocation != null) {
            edits.add(records -> MessageRecord.setQueueId(records, index, relocation.queueId()));
          }
          byteCount += sizes[i];
        }
        stored.readRecords(
            positions,
            sizes,
            checksums,
            count,
            edits.isEmpty()
                ? callback
                : editContent(callback, records -> edits.forEach(edit -> edit.accept(records))));
      }

      @Override
      public void readHeader(long position, ReadCallback callback) {
        stored.readHeader(position, relocateHeader(position, callback));
      }

      @Override
      public void readVerifiedHeader(long position, ReadCallback callback) {
        stored.readVerifiedHeader(position, relocateHeader(position, callback));
      }

      private ReadCallback relocateHeader(long position, ReadCallback callback) {
        Relocation relocation = findRelocation(position);
        return relocation == null
            ? callback
            : editContent(
                callback,
                header -> MessageRecord.setHeaderQueueId(header, 0, relocation.queueId()));
      }

      @Override
      public void prefetchRecords(long[] positions, int[] sizes, int count, Runnable onComplete) {
        stored.prefetchRecords(positions, sizes, count, onComplete);
      }
    };
  }

  /** Edits a copy, because the content may share the log's memory. */
  private static ReadCallback editContent(ReadCallback callback, Consumer<ByteBuf> edit) {
    return new ReadCallback() {
      @Override
      public void onRead(ByteBuf content) {
        ByteBuf copy = content.copy();
        content.release();
        edit.accept(copy);
        callback.onRead(copy);
      }

      @Override
      public void onFailure(IOException failure) {
        callback.onFailure(failure);
      }
    };
  }

  private @Nullable Relocation findRelocation(long position) {
    return position > maxPosition ? null : relocationsByPosition.get(position);
  }

  private void putRelocation(Relocation relocation) {
    relocationsByPosition.put(relocation.position(), relocation);
    maxPosition = Math.max(maxPosition, relocation.position());
  }
}
