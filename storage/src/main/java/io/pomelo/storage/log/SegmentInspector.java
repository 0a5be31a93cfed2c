package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.storage.StorageExecutors;
import java.io.IOException;
import java.util.function.Consumer;

/** The {@link SegmentSource} of a commit log. */
record SegmentInspector(
    CommitLog log,
    PointIndex index,
    LogReader reader,
    SegmentFiles files,
    ByteBufAllocator allocator,
    StorageExecutors executors)
    implements SegmentSource {

  /** Most entries are shorter. The search for a header then finds its blocks in the page cache. */
  private static final int PREFETCHED_BYTES = 1 << 20;

  /** An inspection reads about five entries, so a segment with fewer is as cheap to copy. */
  private static final int MIN_ENTRY_COUNT = 8;

  @Override
  public boolean isLinkable(long basePosition) {
    long endPosition = basePosition + files.segmentSize();
    long entriesPosition = findEntriesPosition(basePosition);
    LogPoint nextPoint = index.findNextPoint(endPosition - 1);
    return entriesPosition < endPosition
        && nextPoint.index() - index.findNextPoint(basePosition - 1).index() >= MIN_ENTRY_COUNT
        && endPosition <= log.getDurable().endPosition()
        && index.findNextPoint(entriesPosition).term() == nextPoint.term()
        && !log.getRepairableStore()
            .getDamageQueue()
            .hasDamage(
                damage ->
                    damage.getReleasePosition() > basePosition
                        && damage.getReleasePosition() <= nextPoint.endPosition() + 1);
  }

  private long findEntriesPosition(long basePosition) {
    return index.findNextPoint(basePosition - 1).endPosition();
  }

  @Override
  public void inspectSegment(
      long basePosition, Consumer<Candidate> onSuccess, Consumer<IOException> onFailure) {
    if (!isLinkable(basePosition)) {
      IOException failure =
          new LogRangeException("the segment at position " + basePosition + " cannot be linked");
      executors.replica().execute(() -> onFailure.accept(failure));
      return;
    }
    long endPosition = basePosition + files.segmentSize();
    long entriesPosition = findEntriesPosition(basePosition);
    long minPosition = Math.max(log.getStartPosition(), basePosition - LogEntry.MAX_SIZE);
    long headTerm = index.findNextPoint(basePosition).term();
    long term = index.findNextPoint(entriesPosition).term();
    int writeEpoch = log.getWriteEpoch();
    reader.readFromDisk(
        minPosition,
        endPosition,
        target -> {
          // No record below the start of the log is live.
          if (minPosition < basePosition && basePosition < entriesPosition) {
            verifyHead(basePosition, entriesPosition, minPosition, headTerm);
          }
          readLayout(basePosition, entriesPosition, term).encode(target);
        },
        new ReadCallback() {
          @Override
          public void onRead(ByteBuf content) {
            SegmentLayout layout = SegmentLayout.decode(content);
            content.release();
            onSuccess.accept(
                new Candidate(
                    files.getFile(files.getSegment(basePosition)),
                    layout,
                    () ->
                        log.getWriteEpoch() == writeEpoch && log.getStartPosition() < endPosition));
          }

          @Override
          public void onFailure(IOException failure) {
            onFailure.accept(failure);
          }
        });
  }

  private void verifyHead(long basePosition, long entriesPosition, long minPosition, long term)
      throws IOException {
    long headEndPosition =
        new EntryVerifier(files, allocator)
            .verifyEnclosingEntry(basePosition, minPosition, term)
            .endPosition();
    if (headEndPosition != entriesPosition) {
      throw new IOException(
          "the entry at position "
              + basePosition
              + " ends at "
              + headEndPosition
              + ", expected "
              + entriesPosition);
    }
  }

  private SegmentLayout readLayout(long basePosition, long entriesPosition, long term)
      throws IOException {
    long size = files.segmentSize();
    long endPosition = basePosition + size;
    RecordRead prefetch = new RecordRead(files, 1);
    int prefetchedBytes = (int) Math.min(PREFETCHED_BYTES, size / MIN_ENTRY_COUNT);
    prefetch.addRecord(endPosition - prefetchedBytes, prefetchedBytes, ReferenceChecksum.ANY, 0);
    prefetch.prefetchRecords(allocator);
    EntryVerifier.Range last =
        new EntryVerifier(files, allocator)
            .verifyEnclosingEntry(
                endPosition - 1, Math.max(entriesPosition, endPosition - LogEntry.MAX_SIZE), term);
    long entriesOffset = entriesPosition - basePosition;
    long tailOffset =
        last.endPosition() == endPosition ? size : last.startPosition() - basePosition;
    return new SegmentLayout(
        basePosition,
        size,
        entriesOffset,
        tailOffset,
        term,
        LinkedSegment.computeEdgeChecksum(
            files, allocator, basePosition, entriesOffset, tailOffset));
  }
}
