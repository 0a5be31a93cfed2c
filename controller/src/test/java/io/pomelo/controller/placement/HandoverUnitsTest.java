package io.pomelo.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.StartPolicy;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import io.pomelo.protocol.metadata.SubscriptionTable;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandoverUnitsTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 8, 50, 400})
  void freezeExportsABoundedCountOfSubscribedQueues(int subscriptionCount) {
    TopicMetadata topic =
        new TopicMetadata(
            0,
            "orders",
            TopicConfig.DEFAULT,
            1,
            1,
            List.of(new QueueRange(0, 0, 30_000, HashRange.ALL)));
    Map<String, @Nullable SubscriptionMetadata> subscriptions = new HashMap<>();
    for (int number = 0; number < subscriptionCount; number++) {
      subscriptions.put(
          "group-" + number, new SubscriptionMetadata(StartPolicy.EARLIEST, 0, List.of(), 0, 1, 1));
    }
    SubscriptionTable table =
        SubscriptionTable.EMPTY.changeSubscriptions(1, List.of(), Map.of(0, subscriptions));

    List<Long> ends = new ArrayList<>(HandoverUnits.listCuts(List.of(topic), table, HashRange.ALL));
    ends.add(HashRange.ALL.end());

    long start = 0;
    for (long end : ends) {
      assertThat(topic.listOpenQueues(new HashRange(start, end)).size() * subscriptionCount)
          .isBetween(8000, 32_000);
      start = end;
    }
  }
}
