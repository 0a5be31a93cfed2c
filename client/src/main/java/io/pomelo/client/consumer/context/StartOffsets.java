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

  /** Queues are never merged, so each range lies within an earlier one or outside all. */
  public void addOffsets(List<RangeOffset> offsets) {
    for (RangeOffset added : offsets) {
      RangeOffset earlier = findRange(added.topicId(), added.hashes().start());
      NavigableMap<Long, RangeOffset> ranges =
          rangesByTopicId.computeIfAbsent(added.topicId(), id -> new TreeMap<>());
      if (earlier != null && added.hashes().end() < earlier.hashes().end()) {
        HashRange rest = new HashRange(added.hashes().end(), earlier.hashes().end());
        ranges.putIfAbsent(rest.start(), new RangeOffset(added.topicId(), rest, earlier.offset()));
      }
      ranges.put(added.hashes().start(), added);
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
