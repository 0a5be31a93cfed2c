package io.pomelo.storage.queue;

import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds all damaged ranges of one file. */
public final class QueueFileVerifier {
  private static final int BLOCKS_PER_READ = 64;

  record DamagedRange(BlockRange blocks, CorruptionException cause) {}

  private final Path path;
  private final QueueFile file;
  private final List<DamagedRange> ranges = new ArrayList<>();

  // The end of the last intact block.
  private int intactBlockCount;
  private long intactEndOffset;

  /** The first failure after that block. */
  private @Nullable CorruptionException failure;

  private QueueFileVerifier(Path path, QueueFile file) {
    this.path = path;
    this.file = file;
    intactEndOffset = file.firstOffset();
  }

  /** Verifies the blocks of a queue file or journal whose catalog is unknown. Blocks. */
  public static void verifyChecksums(FileSystem fileSystem, Path path) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(Blocks.SIZE);
    try (FileHandle handle = fileSystem.open(path, OpenMode.READ)) {
      long size = handle.getSize();
      if (size > 0) {
        handle.readFully(block, 0);
      }
      // If the first block names no format, its verification fails with either.
      EntryFormat format =
          Objects.requireNonNullElse(new EntryBlock(block, 0).findFormat(), EntryFormat.WIDE);
      QueueFileVerifier verifier =
          new QueueFileVerifier(
              path, QueueFile.parseName(String.valueOf(path.getFileName()), format));
      for (long offset = 0; offset < size; offset += Blocks.SIZE) {
        handle.readFully(block.clear(), offset);
        verifier.verifyBlock((int) (offset / Blocks.SIZE), new EntryBlock(block, 0));
        if (verifier.failure != null) {
          throw verifier.failure;
        }
      }
    }
  }

  /** Reads the whole file. This call blocks. */
  static List<DamagedRange> findDamage(FileSystem fileSystem, Path path, QueueFile file) {
    QueueFileVerifier verifier = new QueueFileVerifier(path, file);
    try (FileHandle handle = fileSystem.open(path, OpenMode.READ)) {
      ByteBuffer buffer =
          ByteBuffer.allocate(Math.min(BLOCKS_PER_READ, file.blockCount()) * Blocks.SIZE);
      for (int blockIndex = 0; blockIndex < file.blockCount(); ) {
        blockIndex += verifier.verifyBlocks(handle, blockIndex, buffer);
      }
    } catch (IOException e) {
      verifier.recordFailure(verifier.intactBlockCount, e);
    }
    return verifier.finishRanges();
  }

  /** Returns the count of blocks that it has examined. */
  private int verifyBlocks(FileHandle handle, int firstIndex, ByteBuffer buffer) {
    buffer.clear().limit(Math.min(BLOCKS_PER_READ, file.blockCount() - firstIndex) * Blocks.SIZE);
    IOException readFailure = null;
    try {
      handle.readFully(buffer, (long) firstIndex * Blocks.SIZE);
    } catch (IOException e) {
      readFailure = e;
    }
    int blockCount = buffer.position() / Blocks.SIZE;
    for (int i = 0; i < blockCount; i++) {
      verifyBlock(firstIndex + i, new EntryBlock(buffer, i));
    }
    if (readFailure != null) {
      recordFailure(firstIndex + blockCount++, readFailure);
    }
    return blockCount;
  }

  private void verifyBlock(int blockIndex, EntryBlock block) {
    String defect = block.findDefect(file);
    if (defect == null && tryEndRange(blockIndex, block.getFirstOffset())) {
      intactBlockCount = blockIndex + 1;
      intactEndOffset = block.getEndOffset();
    } else if (failure == null) {
      failure =
          new CorruptionException(
              path,
              (long) blockIndex * Blocks.SIZE,
              defect != null
                  ? defect
                  : "the block starts at queue offset "
                      + block.getFirstOffset()
                      + ", expected "
                      + intactEndOffset);
    }
  }

  private void recordFailure(int blockIndex, IOException cause) {
    if (failure == null) {
      failure = CorruptionException.fromReadFailure(path, (long) blockIndex * Blocks.SIZE, cause);
    }
  }

  /**
   * Returns false if the blocks since the last intact one cannot hold the entries up to {@code
   * endOffset}.
   */
  private boolean tryEndRange(int endBlock, long endOffset) {
    BlockRange blocks =
        new BlockRange(intactBlockCount, endBlock, intactEndOffset, endOffset, file.format());
    if (blocks.isFeasible() && failure != null && blocks.getBlockCount() > 0) {
      ranges.add(new DamagedRange(blocks, failure));
      failure = null;
    }
    return blocks.isFeasible();
  }

  private List<DamagedRange> finishRanges() {
    if (tryEndRange(file.blockCount(), file.endOffset())) {
      return ranges;
    }
    // A lost write has exposed an intact but outdated block, and which one is unknown.
    return List.of(
        new DamagedRange(
            file.getBlocks(),
            new CorruptionException(
                path, 0, "the blocks do not end at queue offset " + file.endOffset())));
  }
}
