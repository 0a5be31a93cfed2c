package io.pomelo.broker.retention.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.retention.measurement.MessageSizes;
import io.pomelo.broker.retention.measurement.PendingSizes;
import io.pomelo.broker.retention.measurement.TopicSizes;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicConfig;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the rows of the decision table for one topic. Sizes are percentages of the capacity. */
class QuotaPolicyTest {
  private static final long PERCENT_BYTES = 1 << 20;

  @ParameterizedTest
  @CsvSource({
    "retained, 10, REFUSE, ''",
    "retained, 11, REFUSE, trim",
    "retained, 11, DROP, trim",
    "backlog, 46, REFUSE, ''",
    "backlog, 47, REFUSE, stock",
    "backlog, 47, DROP, trim",
    "young, 60, REFUSE, ''",
    "young, 60, DROP, ''",
    "held, 58, DROP, trim",
    "held, 59, DROP, trim !",
    "reserved, 24, REFUSE, ''",
    "reserved, 25, REFUSE, ?",
    "reserved, 25, DROP, trim acknowledged",
    "guaranteed, 46, REFUSE, ''",
    "guaranteed, 47, REFUSE, <",
    "guaranteed, 47, DROP, <",
    "pending, 66, REFUSE, ''",
    "pending, 67, REFUSE, @",
    "pending, 67, DROP, @"
  })
  void decidesByRow(String row, long percentage, BacklogPolicy policy, String expected) {
    long byteCount = percentage * PERCENT_BYTES;
    MessageSizes sizes = createSizes(byteCount);
    TopicSizes topic =
        new TopicSizes(
            0,
            TopicConfig.DEFAULT.withRetentionBytes(10 * PERCENT_BYTES).withBacklogQuota(0, policy),
            List.of("backlog", "young", "held").contains(row) ? sizes : createSizes(0),
            row.equals("retained") ? sizes : null,
            row.equals("reserved") ? sizes : null,
            row.equals("guaranteed") ? sizes : null,
            "stock",
            /* isBacklogYoung= */ row.equals("young"),
            /* acknowledgedBacklogBytes= */ 0,
            /* releaseAgeMs= */ row.equals("held") ? 0 : Long.MAX_VALUE);
    QuotaPolicy.GroupSizes group =
        new QuotaPolicy.GroupSizes(
            100 * PERCENT_BYTES,
            100 * PERCENT_BYTES,
            /* retainedBytes= */ 45 * PERCENT_BYTES + byteCount,
            /* moveBytes= */ 0,
            new PendingSizes(row.equals("pending") ? byteCount : 0, new Long2LongHashMap(0), 0),
            List.of());

    QuotaDecision decision =
        QuotaPolicy.decideQuotas(
            group, List.of(topic), new ReplayAllowances(), new DropAllowances());

    List<String> effects = new ArrayList<>();
    decision
        .trims()
        .forEach(trim -> effects.add(trim.isAcknowledgedOnly() ? "trim acknowledged" : "trim"));
    decision.violations().forEach(violation -> effects.add(violation.consumerGroup()));
    assertThat(String.join(" ", effects)).isEqualTo(expected);
  }

  private static MessageSizes createSizes(long byteCount) {
    return new MessageSizes(
        byteCount,
        byteCount,
        byteCount,
        0,
        0,
        0,
        List.of(new MessageSizes.QueuePart(0, 0, 0, byteCount)));
  }
}
