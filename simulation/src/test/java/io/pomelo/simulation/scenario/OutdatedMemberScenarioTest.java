package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** A member of release 0.3 would keep all keys of a split queue until its last call returns. */
class OutdatedMemberScenarioTest {
  @Test
  void splitIsRefusedUntilTheMemberHasLeft() {
    SplitTopic split = new SplitTopic(1);
    split.joinAsOutdatedMember(split.topic.metadata);

    assertThatThrownBy(() -> split.raiseQueueCount(4))
        .hasMessageContainingAll("release 0.3", "consumer group '" + NAME + "'");
    assertThat(getQueueCount(split)).isEqualTo(1);

    split.scenario.runForMs(2000);
    split.raiseQueueCount(4);
    assertThat(getQueueCount(split)).isEqualTo(4);
  }

  private static int getQueueCount(SplitTopic split) {
    return split.scenario.awaitResult(split.admin.describeTopicAsync(NAME)).getQueueCount();
  }
}
