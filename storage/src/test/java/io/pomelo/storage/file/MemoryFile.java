package io.pomelo.storage.file;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;

/** The content of one simulated file: what readers see, and what would survive a power loss. */
final class MemoryFile {
  private static final int SECTOR_SIZE = 512;

  /** Most of a block can be padding, but damage to this many leading bytes always matters. */
  private static final int HEADER_BYTES = 16;

  private static final byte[] ZERO_BLOCK = new byte[Blocks.SIZE];

  final long inode;

  /** Blocks are immutable, so versions share them. Bytes beyond {@link #size} are zero. */
  private final TreeMap<Long, byte[]> blocks = new TreeMap<>();

  /** The earlier versions of each block that changed since the last sync, the durable one first. */
  private final Map<Long, List<byte[]>> earlierVersions = new TreeMap<>();

  /** Blocks that a failed sync has marked clean. Only another write makes them dirty again. */
  private final Set<Long> abandonedBlocks = new HashSet<>();

  private final List<Long> earlierSizes = new ArrayList<>();
  private long size;

  MemoryFile(long inode) {
    this.inode = inode;
  }

  long getSize() {
    return size;
  }

  /** Reads until {@code target} is full or the file ends. */
  void read(ByteBuffer target, long offset) {
    for (long next = offset; target.hasRemaining() && next < size; ) {
      int blockOffset = (int) (next % Blocks.SIZE);
      int length =
          (int) Math.min(size - next, Math.min(target.remaining(), Blocks.SIZE - blockOffset));
      target.put(getBlock(next / Blocks.SIZE), blockOffset, length);
      next += length;
    }
  }

  void write(ByteBuffer source, long offset) {
    long next = offset;
    while (source.hasRemaining()) {
      int blockOffset = (int) (next % Blocks.SIZE);
      int length = Math.min(source.remaining(), Blocks.SIZE - blockOffset);
      byte[] block = getBlock(next / Blocks.SIZE).clone();
      source.get(block, blockOffset, length);
      replaceBlock(next / Blocks.SIZE, block);
      next += length;
    }
    if (next > offset && next > size) {
      earlierSizes.add(size);
      size = next;
    }
  }

  void truncate(long newSize) {
    if (newSize < size) {
      earlierSizes.add(size);
      size = newSize;
      clearBeyondSize();
    }
  }

  void sync() {
    earlierVersions.keySet().retainAll(abandonedBlocks);
    earlierSizes.clear();
  }

  /**
   * As on Linux, the dirty blocks stay readable, and a later sync succeeds without writing them.
   */
  void failSync() {
    abandonedBlocks.addAll(earlierVersions.keySet());
  }

  void damageUnsyncedBlocks(RandomGenerator random) {
    for (long blockIndex : earlierVersions.keySet()) {
      if (random.nextBoolean()) {
        flipBit(
            blockIndex * Blocks.SIZE
                + random.nextInt(random.nextBoolean() ? HEADER_BYTES : Blocks.SIZE));
      }
    }
  }

  /** Changes a bit in all versions, as a media error does. */
  void flipBit(long offset) {
    long blockIndex = offset / Blocks.SIZE;
    blocks.put(blockIndex, copyWithFlippedBit(getBlock(blockIndex), offset));
    earlierVersions
        .getOrDefault(blockIndex, new ArrayList<>())
        .replaceAll(block -> copyWithFlippedBit(block, offset));
  }

  /**
   * Keeps one version of the size and of each sector. {@code chooseVersion} maps the count of
   * versions to the index of one; 0 is the durable version.
   */
  void losePower(IntUnaryOperator chooseVersion) {
    earlierVersions.forEach(
        (blockIndex, versions) -> {
          versions.add(getBlock(blockIndex));
          byte[] block = new byte[Blocks.SIZE];
          for (int offset = 0; offset < Blocks.SIZE; offset += SECTOR_SIZE) {
            byte[] version = versions.get(chooseVersion.applyAsInt(versions.size()));
            System.arraycopy(version, offset, block, offset, SECTOR_SIZE);
          }
          blocks.put(blockIndex, block);
        });
    earlierSizes.add(size);
    size = earlierSizes.get(chooseVersion.applyAsInt(earlierSizes.size()));
    clearBeyondSize();
    abandonedBlocks.clear();
    sync();
  }

  private void clearBeyondSize() {
    for (long blockIndex : List.copyOf(blocks.tailMap(size / Blocks.SIZE).keySet())) {
      byte[] block = getBlock(blockIndex).clone();
      Arrays.fill(block, (int) Math.max(0, size - blockIndex * Blocks.SIZE), Blocks.SIZE, (byte) 0);
      replaceBlock(blockIndex, block);
    }
  }

  private byte[] getBlock(long blockIndex) {
    return blocks.getOrDefault(blockIndex, ZERO_BLOCK);
  }

  private void replaceBlock(long blockIndex, byte[] block) {
    abandonedBlocks.remove(blockIndex);
    earlierVersions.computeIfAbsent(blockIndex, _ -> new ArrayList<>()).add(getBlock(blockIndex));
    if (Arrays.equals(block, ZERO_BLOCK)) {
      blocks.remove(blockIndex);
    } else {
      blocks.put(blockIndex, block);
    }
  }

  private static byte[] copyWithFlippedBit(byte[] block, long fileOffset) {
    byte[] copy = block.clone();
    copy[(int) (fileOffset % Blocks.SIZE)] ^= 1;
    return copy;
  }
}
