package io.pomelo.broker.producer.attempt;

/**
 * Packs a topic id and a routing hash into one number, which identifies the shard of a row of
 * attempt state.
 */
public final class RoutingKey {
  /** That of a row which was stored below format version 4. It can belong to any shard. */
  public static final long UNKNOWN = -1;

  private RoutingKey() {}

  public static long of(int topicId, long routingHash) {
    return (long) topicId << Integer.SIZE | routingHash;
  }

  static int getTopicId(long routingKey) {
    return (int) (routingKey >> Integer.SIZE);
  }

  /** Returns a key hash that has the key's routing hash. */
  static long toKeyHash(long routingKey) {
    return routingKey << Integer.SIZE;
  }
}
