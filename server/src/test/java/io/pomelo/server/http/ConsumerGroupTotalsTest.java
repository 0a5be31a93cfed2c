package io.pomelo.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ConsumerGroupTotalsTest {
  @Test
  void groupsBeyondTheLimitAreSummedAndBlockedGroupsComeFirst() {
    List<ConsumerGroupTotals> parts =
        List.of(
            new ConsumerGroupTotals("audit", 1, 30, 0),
            new ConsumerGroupTotals("payment", 4, 20, 0),
            new ConsumerGroupTotals("payment", 2, 20, 0),
            new ConsumerGroupTotals("search", 3, 7, 0),
            new ConsumerGroupTotals("stock", 1, 2, 1));

    assertThat(ConsumerGroupTotals.mergeByName(parts, 2))
        .containsExactly(
            new ConsumerGroupTotals("stock", 1, 2, 1),
            new ConsumerGroupTotals("payment", 4, 40, 0),
            new ConsumerGroupTotals("(other)", 3, 37, 0));
    assertThat(ConsumerGroupTotals.mergeByName(parts, 4))
        .extracting(ConsumerGroupTotals::name)
        .containsExactly("stock", "payment", "audit", "search");
  }
}
