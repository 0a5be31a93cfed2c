package io.pomelo.connector.cluster;

import io.pomelo.protocol.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The routes that have led a client without broker names to another group than a broker's own. The
 * client can keep such a route for any time, and uses its addresses for all topics. Each pair of
 * broker and group is therefore stored once, as an attribute of the topic that first needed it.
 */
public final class BrokerSubstitutions {
  public static final String ATTRIBUTE_PREFIX = "substitute-";

  /** Twice the interval in which a node with clients refreshes its metadata. */
  private static final long PROPAGATION_TIME_MS = 2000;

  /** The wall time at which each attribute was stored. */
  private final Map<String, Long> timesMsByAttribute = new HashMap<>();

  BrokerSubstitutions(ClusterMetadata metadata) {
    for (Map<String, String> values : metadata.getAttributes().valuesByTopic().values()) {
      values.forEach(
          (name, value) -> {
            if (name.startsWith(ATTRIBUTE_PREFIX) && value.matches("\\d{1,18}")) {
              timesMsByAttribute.merge(name, Long.valueOf(value), Math::min);
            }
          });
    }
  }

  /** Returns whether a client may reach the broker of {@code homeGroupId} at {@code groupId}. */
  boolean containsPair(int homeGroupId, int groupId) {
    return timesMsByAttribute.containsKey(formatAttribute(homeGroupId, groupId));
  }

  /**
   * Stores the substitutions of a route of {@code topic}, which must not be sent before the result
   * has succeeded. By then, the serving groups have had time to learn of them.
   */
  public static CompletableFuture<?> recordRoute(
      Gateway gateway, String topic, Collection<Integer> homeGroupIds) {
    long nowMs = gateway.getWallTimeMs();
    Map<String, String> changes = new HashMap<>();
    long waitMs = 0;
    for (int homeGroupId : homeGroupIds) {
      int groupId = BrokerNames.selectServingGroup(gateway.getMetadata(), homeGroupId);
      if (groupId != homeGroupId) {
        String attribute = formatAttribute(homeGroupId, groupId);
        Long storedAtMs = gateway.getQueues().getSubstitutions().timesMsByAttribute.get(attribute);
        if (storedAtMs == null) {
          changes.put(attribute, Long.toString(nowMs));
        }
        long ageMs = storedAtMs == null ? 0 : Math.max(0, nowMs - storedAtMs);
        waitMs = Math.max(waitMs, PROPAGATION_TIME_MS - ageMs);
      }
    }
    return waitMs == 0
        ? CompletableFuture.allOf()
        : CompletableFuture.allOf(
            gateway.storeAttributes(topic, changes), gateway.waitFor(Duration.ofMillis(waitMs)));
  }

  private static String formatAttribute(int homeGroupId, int groupId) {
    return ATTRIBUTE_PREFIX + homeGroupId + "-at-" + groupId;
  }
}
