package io.pomelo.rocketmq.session;

import io.pomelo.connector.settings.FilterExpression;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The subscriptions of the members that divide a group's queues. They differ while a deployment
 * changes them. Each queue has one offset, so a member must not pass a message that another
 * selects.
 */
public final class GroupSubscriptions {
  /** The distinct subscriptions, each as the filters by topic. */
  private final Set<Map<String, FilterExpression>> variants;

  private final Map<Map<String, FilterExpression>, Boolean> supersededByVariant = new HashMap<>();

  GroupSubscriptions(Stream<ConsumerData> members) {
    variants =
        members
            .filter(ConsumerData::isClustering)
            .map(ConsumerData::collectExpressions)
            .collect(Collectors.toSet());
  }

  boolean hasVariants() {
    return variants.size() > 1;
  }

  /**
   * Returns whether another member selects all that {@code member} does, and more. That one can
   * take over its queues. The result depends only on the members, so all nodes agree on it.
   */
  boolean isSuperseded(ConsumerData member) {
    return hasVariants()
        && member.isClustering()
        && supersededByVariant.computeIfAbsent(
            member.collectExpressions(),
            own ->
                variants.stream().anyMatch(other -> includes(other, own) && !includes(own, other)));
  }

  private static boolean includes(
      Map<String, FilterExpression> wide, Map<String, FilterExpression> narrow) {
    return narrow.entrySet().stream()
        .allMatch(
            entry -> {
              FilterExpression expression = wide.get(entry.getKey());
              return expression != null && expression.includes(entry.getValue());
            });
  }
}
