package io.pomelo.broker.consumer.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.consumer.membership.FailureReports;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.protocol.ManualClock;
import io.pomelo.protocol.inspection.BlockingMessage;
import io.pomelo.protocol.inspection.HandlerFailure;
import io.pomelo.protocol.inspection.ReportFailuresRequest;
import io.pomelo.protocol.inspection.TopicFailures;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailureReportsTest {
  private static final int TOPIC_ID = 1;
  private static final int KEY_COUNT = ReportFailuresRequest.MAX_MESSAGES;

  @Test
  void memoryLimitDropsMessagesButNoCounts() {
    FailureReports reports = new FailureReports(new ManualClock());
    List<BlockingMessage> messages =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(
                index ->
                    new BlockingMessage(
                        0, 0, index, index, "key-" + index, new HandlerFailure(1, 0, "failed")))
            .toList();
    List<Member> members =
        IntStream.range(0, 100).mapToObj(id -> new Member(id, id, null, 0)).toList();

    for (int round = 0; round < 2; round++) {
      for (Member member : members) {
        reports.replaceReport(
            new ReportFailuresRequest(
                member.getMembershipId(),
                List.of(new TopicFailures(TOPIC_ID, KEY_COUNT, messages))));
      }
    }

    List<TopicFailures> failures =
        members.stream().map(member -> reports.getFailures(member, TOPIC_ID)).toList();
    assertThat(failures).extracting(TopicFailures::blockedKeyCount).containsOnly(KEY_COUNT);
    assertThat(failures.stream().mapToInt(topic -> topic.messages().size()).sum())
        .isEqualTo(63 * KEY_COUNT);
    assertThat(reports.findFailure(members.getLast(), 0)).isNotNull();
  }
}
