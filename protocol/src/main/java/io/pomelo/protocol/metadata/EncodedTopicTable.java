package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The table of a client, which uses few of the topics. It holds them in their wire form, and
 * decodes a topic at its first use, which therefore needs no request. See journal/client-cost.md.
 */
final class EncodedTopicTable implements TopicTable {
  static final EncodedTopicTable EMPTY =
      new EncodedTopicTable(new byte[0], new int[0], new int[1], new ConcurrentHashMap<>());

  /** The topics, in the order of {@link #nameHashes}. A decoded one may have only its name. */
  private final byte[] bytes;

  /** Ascending. Names may share a hash. */
  private final int[] nameHashes;

  /** Where each topic starts in {@link #bytes}, followed by the end of the last. */
  private final int[] offsets;

  private final Map<String, TopicMetadata> decodedTopics;

  private EncodedTopicTable(
      byte[] bytes, int[] nameHashes, int[] offsets, Map<String, TopicMetadata> decodedTopics) {
    this.bytes = bytes;
    this.nameHashes = nameHashes;
    this.offsets = offsets;
    this.decodedTopics = decodedTopics;
  }

  @Override
  public @Nullable TopicMetadata findTopic(String name) {
    TopicMetadata topic = decodedTopics.get(name);
    return topic != null ? topic : decodedTopics.computeIfAbsent(name, this::peekTopic);
  }

  @Override
  public @Nullable TopicMetadata peekTopic(String name) {
    TopicMetadata decoded = decodedTopics.get(name);
    int index = decoded == null ? findIndex(name) : -1;
    return index < 0 ? decoded : decodeTopic(index);
  }

  @Override
  public int getTopicCount() {
    return nameHashes.length;
  }

  @Override
  public Collection<TopicMetadata> getAllTopics() {
    if (decodedTopics.size() < nameHashes.length) {
      IntStream.range(0, nameHashes.length)
          .forEach(
              index ->
                  decodedTopics.computeIfAbsent(
                      TopicMetadata.decodeName(wrapTopic(index)), name -> decodeTopic(index)));
    }
    return decodedTopics.values();
  }

  @Override
  public Collection<TopicMetadata> getUsedTopics() {
    return decodedTopics.values();
  }

  @Override
  public TopicTable applyChanges(Map<String, @Nullable TopicMetadata> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    Map<String, TopicMetadata> newDecodedTopics = new ConcurrentHashMap<>(decodedTopics);
    BitSet replacedIndexes = new BitSet();
    List<TopicMetadata> addedTopics = new ArrayList<>();
    changes.forEach(
        (name, topic) -> {
          newDecodedTopics.computeIfPresent(name, (key, previous) -> topic);
          int index = findIndex(name);
          if (index >= 0) {
            replacedIndexes.set(index);
          }
          if (topic != null) {
            addedTopics.add(topic);
          }
        });
    addedTopics.sort(Comparator.comparingInt(topic -> topic.name().hashCode()));
    return mergeTopics(replacedIndexes, addedTopics, newDecodedTopics);
  }

  @Override
  public TopicTable createEmpty() {
    return EMPTY;
  }

  /** Copies the unchanged topics without decoding them. {@code addedTopics} is sorted by hash. */
  private EncodedTopicTable mergeTopics(
      BitSet replacedIndexes,
      List<TopicMetadata> addedTopics,
      Map<String, TopicMetadata> newDecodedTopics) {
    int topicCount = nameHashes.length - replacedIndexes.cardinality() + addedTopics.size();
    int[] newHashes = new int[topicCount];
    int[] newOffsets = new int[topicCount + 1];
    ByteBuf target = Unpooled.buffer(bytes.length);
    int oldIndex = replacedIndexes.nextClearBit(0);
    int addedIndex = 0;
    for (int index = 0; index < topicCount; index++) {
      if (addedIndex == addedTopics.size()
          || (oldIndex < nameHashes.length
              && nameHashes[oldIndex] <= addedTopics.get(addedIndex).name().hashCode())) {
        newHashes[index] = nameHashes[oldIndex];
        target.writeBytes(bytes, offsets[oldIndex], offsets[oldIndex + 1] - offsets[oldIndex]);
        oldIndex = replacedIndexes.nextClearBit(oldIndex + 1);
      } else {
        TopicMetadata topic = addedTopics.get(addedIndex++);
        newHashes[index] = topic.name().hashCode();
        if (newDecodedTopics.containsKey(topic.name())) {
          topic.encodeName(target);
        } else {
          topic.encode(target);
          Wire.writeVarLong(target, topic.config().minRetentionMs());
          topic.encodeShardIds(target);
        }
      }
      newOffsets[index + 1] = target.writerIndex();
    }
    return new EncodedTopicTable(
        ByteBufUtil.getBytes(target), newHashes, newOffsets, newDecodedTopics);
  }

  /** Returns the index of the topic {@code name}, or -1. */
  private int findIndex(String name) {
    int hash = name.hashCode();
    int index = Arrays.binarySearch(nameHashes, hash);
    while (index > 0 && nameHashes[index - 1] == hash) {
      index--;
    }
    for (; index >= 0 && index < nameHashes.length && nameHashes[index] == hash; index++) {
      if (TopicMetadata.decodeName(wrapTopic(index)).equals(name)) {
        return index;
      }
    }
    return -1;
  }

  private ByteBuf wrapTopic(int index) {
    return Unpooled.wrappedBuffer(bytes).readerIndex(offsets[index]);
  }

  private TopicMetadata decodeTopic(int index) {
    ByteBuf source = wrapTopic(index);
    return TopicMetadata.decode(source)
        .withMinRetentionMs(Wire.readVarLong(source))
        .decodeShardIds(source);
  }
}
