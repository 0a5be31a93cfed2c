package io.pomelo.broker.consumer.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.protocol.KeyHash;
import java.util.Arrays;
import java.util.List;

/** The tags that a subscription receives. Immutable. */
public final class TagFilter {
  public static final TagFilter ALL = new TagFilter(List.of());

  private final List<String> tags;
  private final int[] sortedHashes;

  private TagFilter(List<String> tags) {
    this.tags = tags;
    sortedHashes =
        tags.stream().mapToInt(tag -> KeyHash.hashTag(tag.getBytes(UTF_8))).sorted().toArray();
  }

  static TagFilter of(List<String> tags) {
    return tags.isEmpty() ? ALL : new TagFilter(tags);
  }

  /** Returns whether a message with this tag hash may have one of the tags. */
  public boolean matchesHash(int tagHash) {
    return sortedHashes.length == 0 || Arrays.binarySearch(sortedHashes, tagHash) >= 0;
  }

  List<String> getTags() {
    return tags;
  }

  @Override
  public String toString() {
    return tags.isEmpty() ? "all tags" : "tags " + tags;
  }
}
