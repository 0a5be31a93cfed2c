package io.pomelo.simulation.workload;

import io.pomelo.client.ReceivedMessage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Checks that an unordered consumer group, whose failures go through its retry topic, handles what
 * the ordered groups handle.
 */
final class UnorderedGroup {
  static final String NAME = "unordered";

  private final Map<String, Integer> orderedBodyHashes = new HashMap<>();
  private final Map<String, Integer> unorderedBodyHashes = new HashMap<>();

  void recordOrderedDelivery(ReceivedMessage message) {
    orderedBodyHashes.put(message.getMessageId(), Arrays.hashCode(message.getBody()));
  }

  void recordUnorderedDelivery(ReceivedMessage message) {
    unorderedBodyHashes.put(message.getMessageId(), Arrays.hashCode(message.getBody()));
  }

  /** Returns the id of a message that one kind of group lacks or has with another body. */
  Optional<String> findMismatch() {
    return Stream.concat(orderedBodyHashes.keySet().stream(), unorderedBodyHashes.keySet().stream())
        .filter(id -> !Objects.equals(orderedBodyHashes.get(id), unorderedBodyHashes.get(id)))
        .findFirst();
  }
}
