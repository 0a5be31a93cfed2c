package io.pomelo.client.consumer.options;

import io.pomelo.client.ReadPosition;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks the brokers for the offsets that a reader's position stands for. */
public interface PositionResolver {
  /** The result has all queues of the topics that {@code position} applies to. */
  CompletableFuture<List<RangeOffset>> resolvePosition(Set<String> topics, ReadPosition position);
}
