package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Subscriber;
import io.pomelo.simulation.stock.RemotingChannel.Response;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client has one pull of a queue in flight, which must not outlast the queue's topic. */
class RecreatedTopicScenarioTest {
  private static final int LONG_POLL_FLAG = 2;
  private static final int SUBSCRIPTION_FLAG = 4;
  private static final int LITE_PULL_FLAG = 16;

  @ParameterizedTest(name = "{0} at group {1}, recreated: {2}")
  @CsvSource({"PUSH,0,true", "PUSH,0,false", "PUSH,1,true", "LITE_PULL,0,true"})
  void deletionEndsAWaitingPull(ConsumerKind kind, int groupId, boolean isRecreated) {
    RemotingTopic topic = new RemotingTopic(1, 2);
    Scenario scenario = topic.scenario;
    Subscriber subscriber = RemotingTopic.createSubscriber("stock", kind);
    ScriptedRemotingClient client = topic.connectToNode(groupId, 0);
    client.sendHeartbeat("client", "CLUSTERING", List.of(subscriber));
    long offset = client.queryOffset(RequestCode.GET_MAX_OFFSET, subscriber, 0);
    CompletableFuture<Response> pull = startLongPoll(client, subscriber, offset);
    scenario.runForMs(2000);
    assertThat(pull).as("pull before the deletion").isNotDone();

    scenario.awaitResult(topic.admin.deleteTopicAsync(RemotingTopic.NAME));
    if (isRecreated) {
      scenario.awaitResult(topic.admin.createTopicAsync(RemotingTopic.NAME, 2, TopicSettings.NONE));
    }
    scenario.runForMs(2000);

    assertThat(pull).as("pull after the deletion").isDone();
    assertThat(pull.resultNow().code()).isEqualTo(ResponseCode.PULL_NOT_FOUND);
    assertThat(pull.resultNow().getLong("nextBeginOffset")).isEqualTo(offset);
  }

  private static CompletableFuture<Response> startLongPoll(
      ScriptedRemotingClient client, Subscriber subscriber, long offset) {
    int kindFlag = subscriber.kind() == ConsumerKind.LITE_PULL ? LITE_PULL_FLAG : 0;
    Map<String, String> fields = ScriptedRemotingClient.createFields(subscriber, 0);
    fields.put("queueOffset", Long.toString(offset));
    fields.put("maxMsgNums", "32");
    fields.put("sysFlag", Integer.toString(LONG_POLL_FLAG | SUBSCRIPTION_FLAG | kindFlag));
    fields.put("subscription", "*");
    fields.put("suspendTimeoutMillis", "15000");
    return client.startRequest(RequestCode.PULL_MESSAGE, fields, "");
  }
}
