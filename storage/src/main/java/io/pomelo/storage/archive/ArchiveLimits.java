package io.pomelo.storage.archive;

/**
 * The sizes with which one node writes and reads an archive. Nodes need not agree on them.
 *
 * @param segmentBytes the length of log whose messages form one segment
 * @param objectBytes the size of each object but the last of a file; a power of two
 * @param blockBytes a block ends with the record that reaches this size
 * @param chunkBytes the largest request for blocks, and its alignment; a power of two
 * @param cacheBytes for chunks, and as much again for directories and manifest pages
 * @param pageEntries the entries of a full manifest page
 */
public record ArchiveLimits(
    long segmentBytes,
    int objectBytes,
    int blockBytes,
    int chunkBytes,
    long cacheBytes,
    int pageEntries) {
  /** A segment's table of ids takes 8 bytes of heap for each message during its upload. */
  public static ArchiveLimits deriveFrom(long memoryBytes, long diskBytes) {
    long segmentBytes = Math.min(Math.min(diskBytes / 16, memoryBytes / 4), 1L << 30);
    int objectBytes =
        Integer.highestOneBit(
            Math.clamp(Math.min(memoryBytes / 256, segmentBytes), 1 << 12, 1 << 24));
    int chunkBytes = Math.min(objectBytes / 4, 1 << 20);
    return new ArchiveLimits(
        segmentBytes,
        objectBytes,
        chunkBytes / 4,
        chunkBytes,
        memoryBytes / 32,
        Math.clamp(memoryBytes >> 20, 3, 64));
  }
}
