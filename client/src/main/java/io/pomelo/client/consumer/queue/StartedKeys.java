package io.pomelo.client.consumer.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.record.MessageRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The keys that an ordered reader at the latest has received from queues that were sealed before
 * its start. Their messages in the successors must not be skipped, although they precede the start.
 * Only keys that a transaction held at the seal reach such a queue.
 */
public final class StartedKeys {
  private final long startVersion;
  private final Map<Integer, Set<Long>> keyHashesByTopicId = new HashMap<>();

  /** {@code startVersion} is the metadata version up to which queues existed at the start. */
  public StartedKeys(long startVersion) {
    this.startVersion = startVersion;
  }

  /** A timer has no later message waiting behind it, so it starts no key. */
  public void recordMessage(OwnedQueue queue, ByteBuf buffer, int recordIndex) {
    long keyHash = MessageRecord.getKeyHash(buffer, recordIndex);
    if (queue.getMetadata().isSealed()
        && keyHash != KeyHash.NO_KEY
        && MessageRecord.getDeliverAtMs(buffer, recordIndex) == MessageRecord.NOT_DELAYED
        && wasSealedAtStart(queue)) {
      keyHashesByTopicId
          .computeIfAbsent(queue.getTopic().metadata().topicId(), id -> new HashSet<>())
          .add(keyHash);
    }
  }

  /** Makes the unread {@code queue} deliver all its messages of the recorded keys. */
  public void replayKeys(OwnedQueue queue) {
    queue.replayKeys(
        keyHashesByTopicId.getOrDefault(queue.getTopic().metadata().topicId(), Set.of()).stream()
            .filter(
                keyHash ->
                    queue.getMetadata().hashRange().contains(KeyHash.getRoutingHash(keyHash)))
            .map(Long::intValue)
            .collect(Collectors.toSet()));
  }

  private boolean wasSealedAtStart(OwnedQueue queue) {
    int index = queue.getQueueIndex();
    return queue.getTopic().metadata().sealedRanges().stream()
        .anyMatch(
            range ->
                range.sealedVersion() <= startVersion
                    && range.firstIndex() <= index
                    && index < range.firstIndex() + range.queueCount());
  }
}
