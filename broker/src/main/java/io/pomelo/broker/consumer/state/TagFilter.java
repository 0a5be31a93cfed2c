package io.pomelo.broker.consumer.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.record.AddressedCopy;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tags that a subscription receives. Immutable. */
public final class TagFilter {
  public static final TagFilter ALL = new TagFilter(List.of(), "");

  private static final TagFilter ALL_WITH_COPIES = new TagFilter(List.of(), null);

  private final List<String> tags;
  private final int[] sortedHashes;

  /** Whose {@link AddressedCopy} records pass; empty for nobody's, and null for everybody's. */
  private final @Nullable String consumerGroup;

  private TagFilter(List<String> tags, @Nullable String consumerGroup) {
    this.consumerGroup = consumerGroup;
    this.tags = tags;
    sortedHashes =
        tags.stream().mapToInt(tag -> KeyHash.hashTag(tag.getBytes(UTF_8))).sorted().toArray();
  }

  static TagFilter of(List<String> tags) {
    return tags.isEmpty() ? ALL : new TagFilter(tags, "");
  }

  /** Returns the filter of a request without a membership. */
  public static TagFilter ofReader(int epoch) {
    return epoch == FetchRequest.ALL_COPIES_EPOCH ? ALL_WITH_COPIES : ALL;
  }

  TagFilter withConsumerGroup(String name) {
    return new TagFilter(tags, name);
  }

  public boolean selectsAllTags() {
    return sortedHashes.length == 0;
  }

  /** Returns whether the record at {@code index} is a copy for another consumer group. */
  public boolean excludesRecord(ByteBuf buffer, int index) {
    String addressee = AddressedCopy.findAddressee(buffer, index);
    return addressee != null
        && consumerGroup != null
        && (consumerGroup.isEmpty() || !addressee.equals(consumerGroup));
  }

  /** Returns whether a message with this tag hash may have one of the tags. */
  public boolean matchesHash(int tagHash) {
    return sortedHashes.length == 0
        || tagHash == AddressedCopy.TAG_HASH
        || Arrays.binarySearch(sortedHashes, tagHash) >= 0;
  }

  public List<String> getTags() {
    return tags;
  }

  @Override
  public String toString() {
    return tags.isEmpty() ? "all tags" : "tags " + tags;
  }
}
