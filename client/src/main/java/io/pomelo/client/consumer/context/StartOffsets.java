package io.pomelo.client.consumer.context;

import io.pomelo.client.consumer.options.RangeOffset;
import io.pomelo.protocol.metadata.HashRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where a reader begins the queues that it is not reading yet. */
public final class StartOffsets {
  private final Map<Integer, NavigableMap<Long, RangeOffset>> rangesByTopicId = new HashMap<>();

  /** Replaces the ranges of each topic in {@code offsets}, which has all of them. */
  public void addOffsets(List<RangeOffset> offsets) {
    offsets.forEach(range -> rangesByTopicId.remove(range.topicId()));
    for (RangeOffset range : offsets) {
      rangesByTopicId
          .computeIfAbsent(range.topicId(), id -> new TreeMap<>())
          .put(range.hashes().start(), range);
    }
  }

  public @Nullable Long findOffset(int topicId, HashRange hashes) {
    RangeOffset range = findRange(topicId, hashes.start());
    return range == null ? null : range.offset();
  }

  private @Nullable RangeOffset findRange(int topicId, long routingHash) {
    NavigableMap<Long, RangeOffset> ranges = rangesByTopicId.get(topicId);
    Map.Entry<Long, RangeOffset> floor = ranges == null ? null : ranges.floorEntry(routingHash);
    return floor != null && floor.getValue().hashes().contains(routingHash)
        ? floor.getValue()
        : null;
  }
}
