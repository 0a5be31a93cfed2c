package io.pomelo.broker.archive;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.archive.ManifestEntry;
import io.pomelo.storage.archive.ManifestTree;
import io.pomelo.storage.archive.SegmentDirectory;
import io.pomelo.storage.index.ArchivedRows;
import io.pomelo.storage.index.StoredRows;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.StoreMarker;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One pass of the leader over all segments, oldest first. It removes those that no queue reads, and
 * raises each stream's start to its first live block. Uploads run between its steps.
 */
final class ArchiveSweep {
  private static final int SEGMENTS_PER_STEP = 8;
  private static final int STREAMS_PER_TASK = 1024;

  /** {@code directory} is null if an object of it is missing or damaged. */
  private record Segment(ManifestEntry entry, @Nullable SegmentDirectory directory) {}

  private final BrokerContext context;
  private final QueueTable queues;
  private final ArchiveState state;
  private final StoreClient client;
  private final StoredRows stored;
  private final ArchivedRows archived;

  /** The streams whose start the sweep has found, or cannot know. */
  private final BitSet liveStreams = new BitSet();

  /** The end of the last segment that was visited. */
  private long position;

  private long liveSegmentCount;
  private boolean isComplete;

  ArchiveSweep(BrokerContext context, QueueTable queues, ArchiveState state, StoreClient client) {
    this.context = context;
    this.queues = queues;
    this.state = state;
    this.client = client;
    stored = queues.getIndexStore().getStoredRows();
    archived = queues.getIndexStore().getArchivedRows();
  }

  boolean isComplete() {
    return isComplete;
  }

  long getLiveSegmentCount() {
    return liveSegmentCount;
  }

  void startStep(Operation operation) {
    new Step(operation).readNextSegment();
  }

  /** Given-up queues have negative ids. */
  private boolean isExistingQueue(int queueId) {
    return queueId < 0 || queues.findTopic(queueId) != null || queues.getMoves().isHidden(queueId);
  }

  /** Blocks. Returns null after the last segment. */
  private @Nullable Segment readSegment(StoreMarker marker, Manifest manifest, long minPosition)
      throws ObjectStoreException {
    ManifestTree tree = client.getReader().getTree();
    long index = tree.findSegmentAbove(manifest, minPosition);
    if (index == manifest.countSegments()) {
      return null;
    }
    ManifestEntry entry = tree.getSegment(manifest, index);
    try {
      return new Segment(entry, client.getReader().readDirectory(entry));
    } catch (ObjectStoreException e) {
      if (e.isOfOneObject()) {
        // In another store, every object is missing.
        marker.checkPresence(client.getStore());
        return new Segment(entry, null);
      }
      throw e;
    }
  }

  private final class Step {
    private final Operation operation;
    private final Manifest manifest = state.getManifest();
    private final NavigableSet<Long> deadPositions = new TreeSet<>();
    private final Map<Integer, Long> startOffsetsByStream = new TreeMap<>();
    private int segmentCount;

    Step(Operation operation) {
      this.operation = operation;
    }

    void readNextSegment() {
      if (segmentCount++ == SEGMENTS_PER_STEP) {
        finishStep();
        return;
      }
      long minPosition = position;
      client.<@Nullable Segment>submitWork(
          () -> readSegment(operation.getMarker(), manifest, minPosition),
          this::visitSegment,
          operation::failWith);
    }

    private void visitSegment(@Nullable Segment segment) {
      if (segment == null) {
        isComplete = true;
        for (int stream = 0; stream < stored.getStreamLimit(); stream++) {
          if (!liveStreams.get(stream)) {
            raiseStart(stream, archived.getEndOffset(stream));
          }
        }
        finishStep();
      } else if (segment.directory() == null) {
        // Nothing tells what it holds, so it stays until the group has expired all of its time.
        boolean isLive = queues.mayHaveMessageBelow(segment.entry().getEndPosition());
        if (isLive) {
          liveStreams.set(0, stored.getStreamLimit());
        }
        finishSegment(segment.entry(), isLive);
      } else {
        visitStreams(segment.entry(), segment.directory(), 0, /* wasLive= */ false);
      }
    }

    private void visitStreams(
        ManifestEntry entry, SegmentDirectory directory, int firstIndex, boolean wasLive) {
      if (operation.hasEnded()) {
        return;
      }
      boolean isLive = wasLive;
      int endIndex = Math.min(directory.getStreamCount(), firstIndex + STREAMS_PER_TASK);
      for (int index = firstIndex; index < endIndex; index++) {
        int stream = directory.getStream(index);
        if (!isLive || !liveStreams.get(stream)) {
          isLive |= visitStream(directory, stream);
        }
      }
      if (endIndex == directory.getStreamCount()) {
        finishSegment(entry, isLive);
      } else {
        boolean result = isLive;
        context
            .executors()
            .replica()
            .execute(() -> visitStreams(entry, directory, endIndex, result));
      }
    }

    /** Returns whether the segment has a live block of {@code stream}. */
    private boolean visitStream(SegmentDirectory directory, int stream) {
      int liveBlock =
          directory.findBlock(
              stream,
              block ->
                  stored
                      .findStreamReaders(stream)
                      .mayReadRange(
                          directory.getBlockStartOffset(block),
                          directory.getBlockEndOffset(block),
                          directory.getLastAttribute(block),
                          ArchiveSweep.this::isExistingQueue));
      if (!liveStreams.get(stream)) {
        raiseStart(
            stream,
            liveBlock < 0
                ? directory.getEndOffset(stream)
                : directory.getBlockStartOffset(liveBlock));
        liveStreams.set(stream, liveBlock >= 0);
      }
      return liveBlock >= 0;
    }

    private void raiseStart(int stream, long offset) {
      if (offset > archived.getStartOffset(stream)) {
        startOffsetsByStream.put(stream, offset);
      }
    }

    private void finishSegment(ManifestEntry entry, boolean isLive) {
      position = entry.getEndPosition();
      if (isLive) {
        liveSegmentCount++;
      } else {
        deadPositions.add(position);
      }
      readNextSegment();
    }

    private void finishStep() {
      if (operation.hasEnded() || (deadPositions.isEmpty() && startOffsetsByStream.isEmpty())) {
        operation.finishWith(null);
        return;
      }
      client.submitEdit(
          operation,
          () ->
              client
                  .getReader()
                  .getTree()
                  .removeSegments(
                      manifest, deadPositions, operation::createId, operation::addRemovedFile),
          rest ->
              new ArchiveUpdate(
                  rest,
                  /* isRemoval= */ !deadPositions.isEmpty(),
                  archived.getEndPosition(),
                  startOffsetsByStream.entrySet().stream()
                      .map(
                          start ->
                              new ArchivedRows.StreamRange(
                                  start.getKey(),
                                  start.getValue(),
                                  archived.getEndOffset(start.getKey())))
                      .toList(),
                  state.getTotalBytesByTopicId()));
    }
  }
}
