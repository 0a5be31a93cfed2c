package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.protocol.metadata.AnnouncedQueues;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Subscriber;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Members that divide the queues of different routes can leave a queue without a member. */
class WithdrawnSplitScenarioTest {
  private static final List<String> CLIENT_IDS = List.of("first", "second");

  private final RemotingTopic topic = new RemotingTopic(1, 1);
  private final Subscriber subscriber = RemotingTopic.createSubscriber("stock", ConsumerKind.PUSH);
  private final List<ScriptedRemotingClient> members =
      CLIENT_IDS.stream().map(_ -> topic.connectToLeader()).toList();

  @Test
  void membersKeepTheirQueuesUntilAllHaveTheRouteWithoutTheAnnouncedQueues() {
    topic.scenario.changeSetting(ClusterSetting.SPLIT_DELAY, "35s");
    runWithHeartbeats(5);
    ScriptedClient operator = new ScriptedClient(topic.scenario);
    var _ =
        operator.client.newAdminClient().getGrowth().raiseQueueCountAsync(RemotingTopic.NAME, 4);
    runWithHeartbeats(5);
    operator.machine.crashProcess();
    assertThat(isSplitPending()).isTrue();
    assertThat(queryMembers()).isEqualTo(ResponseCode.SERVICE_NOT_AVAILABLE);
    for (int seconds = 0; seconds < 120 && isSplitPending(); seconds++) {
      runWithHeartbeats(1);
    }
    assertThat(isSplitPending()).isFalse();

    for (int seconds = 0; seconds < 30; seconds++) {
      runWithHeartbeats(1);
      assertThat(queryMembers())
          .as("code of the member list while the routes differ")
          .isEqualTo(ResponseCode.SERVICE_NOT_AVAILABLE);
    }
    runWithHeartbeats(10);

    assertThat(queryMembers()).isEqualTo(ResponseCode.SUCCESS);
  }

  private void runWithHeartbeats(int seconds) {
    for (int index = 0; index < members.size(); index++) {
      members.get(index).sendHeartbeat(CLIENT_IDS.get(index), "CLUSTERING", List.of(subscriber));
    }
    topic.scenario.runForMs(seconds * 1000L);
  }

  private boolean isSplitPending() {
    return AnnouncedQueues.isSplitPending(
        topic.scenario.awaitResult(topic.admin.describeClusterAsync()), RemotingTopic.NAME);
  }

  private int queryMembers() {
    return members
        .getFirst()
        .sendRequest(
            RequestCode.GET_CONSUMER_LIST_BY_GROUP, Map.of("consumerGroup", subscriber.group()))
        .code();
  }
}
