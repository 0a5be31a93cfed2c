package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** {@code mqadmin updateTopic -c} sends the same queue count to every broker. */
class TopicUpdateScenarioTest {
  private final RemotingTopic topic = new RemotingTopic(1, 3);

  @Test
  void countOfTheCreationStaysValidWhenTheGroupsChange() {
    assertThat(updateTopic(0, 4)).isEqualTo(ResponseCode.SUCCESS);
    topic.scenario.awaitResult(
        topic.admin.getGrowth().setGroupStatusAsync(2, GroupStatus.DRAINING));
    topic.scenario.runUntil(
        "group 2 is removed", () -> topic.scenario.cluster.listRemovedGroupIds().contains(2));

    for (int groupId = 0; groupId < 2; groupId++) {
      assertThat(updateTopic(groupId, 4)).as("repeated update").isEqualTo(ResponseCode.SUCCESS);
      assertThat(updateTopic(groupId, 3)).isEqualTo(ResponseCode.ILLEGAL_OPERATION);
      assertThat(updateTopic(groupId, 16)).isEqualTo(ResponseCode.ILLEGAL_OPERATION);
    }
  }

  private int updateTopic(int groupId, int queueCount) {
    return topic
        .connectToNode(groupId, 0)
        .sendRequest(
            RequestCode.UPDATE_AND_CREATE_TOPIC,
            Map.of("topic", "provisioned", "writeQueueNums", Integer.toString(queueCount)))
        .code();
  }
}
