package io.pomelo.connector.cluster;

import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.OffsetEpoch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Caches the base of each queue's current {@link OffsetEpoch}. It is subtracted from the offsets of
 * Remoting requests and added to those of responses. All other offsets are the broker's.
 */
public final class OffsetBases {
  /** Covers the entries of deleted topics until the cache is cleared. */
  private static final int MAX_ENTRIES_PER_TOPIC = 16;

  /** Covers the ranges that splits have opened. */
  private static final int MAX_SPLIT_ENTRIES = 1 << 16;

  /** Identifies a range of queues, which have one base. Only a restore can change it. */
  private record Key(int topicId, int firstIndex) {
    Key(LocalQueue queue) {
      this(
          queue.topic().topicId(),
          queue.metadata().isSealed()
              ? queue.metadata().index()
              : queue
                  .topic()
                  .routeKey(queue.metadata().hashRange().start() << Integer.SIZE)
                  .firstIndex());
    }
  }

  private final Gateway gateway;
  private final Map<Key, Long> basesByKey = new HashMap<>();
  private final Map<Key, List<CompletableFuture<Long>>> waitersByKey = new HashMap<>();
  private final Map<Integer, Long> restoreGenerationsByGroupId = new HashMap<>();

  OffsetBases(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Returns the broker's offset for {@code clientOffset}, or a negative number if that is of an
   * earlier epoch. Offset 0 is the queue's beginning in every epoch.
   */
  public static long subtractBase(long clientOffset, long base) {
    return clientOffset == 0 ? 0 : Math.max(-1, clientOffset) - base;
  }

  /** The futures of one queue complete in call order, which keeps its commits in order. */
  public CompletableFuture<Long> loadBase(LocalQueue queue) {
    Key key = new Key(queue);
    List<CompletableFuture<Long>> waiters = waitersByKey.get(key);
    Long base = basesByKey.get(key);
    CompletableFuture<Long> waiter = new CompletableFuture<>();
    if (waiters != null) {
      waiters.add(waiter);
    } else if (base != null) {
      waiter.complete(base);
    } else {
      waitersByKey.put(key, new ArrayList<>(List.of(waiter)));
      fetchBase(queue);
    }
    return waiter;
  }

  void recordResponse(LocalQueue queue, GetOffsetsResponse response) {
    Long generation =
        restoreGenerationsByGroupId.put(queue.getGroupId(), response.restoreGeneration());
    if (Objects.requireNonNullElse(generation, 0L) != response.restoreGeneration()
        || basesByKey.size()
            > MAX_SPLIT_ENTRIES
                + (long) MAX_ENTRIES_PER_TOPIC * gateway.getMetadata().getTopicCount()) {
      basesByKey.clear();
    }
    basesByKey.put(new Key(queue), response.getOffsetBase());
  }

  private void fetchBase(LocalQueue queue) {
    var _ =
        gateway
            .readOffsets(queue, "")
            .whenComplete(
                (response, failure) -> {
                  for (CompletableFuture<Long> waiter :
                      Objects.requireNonNull(waitersByKey.remove(new Key(queue)))) {
                    if (failure == null) {
                      waiter.complete(response.getOffsetBase());
                    } else {
                      waiter.completeExceptionally(failure);
                    }
                  }
                });
  }
}
