package io.pomelo.storage.compaction;

import io.pomelo.storage.log.SegmentSource;

/**
 * Lets a pass keep mostly live segments in place, as hard links among the compacted files.
 *
 * @param source its segments have the size {@link CompactionGoal#fileBytes}
 * @param minCopyCost the least that copying one live byte of a whole segment must free
 * @param maxLinkedBytes bounds the links of one pass. They need no space here, but a snapshot that
 *     precedes the deletion of their segments has them twice
 * @param minLinkCount this many segments stay linked while they have any live record
 */
public record LinkOptions(
    SegmentSource source, double minCopyCost, long maxLinkedBytes, int minLinkCount) {}
