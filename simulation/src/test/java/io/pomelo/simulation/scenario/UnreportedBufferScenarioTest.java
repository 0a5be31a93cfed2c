package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Subscriber;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The lock of a split queue, for a client that does not support request 307. */
class UnreportedBufferScenarioTest {
  private static final int MESSAGE_COUNT = 8;

  private final RemotingTopic topic = new RemotingTopic(1, 1);
  private final Subscriber subscriber =
      RemotingTopic.createSubscriber("shipping", ConsumerKind.PUSH);

  @Test
  void lockIsRefusedWhileTheClientCommitsAnOffsetFromBeforeTheSplit() {
    topic.sendMessages(MESSAGE_COUNT);
    topic.connectToNode(0, 0).commitOffset(subscriber, 0, MESSAGE_COUNT);
    topic.raiseQueueCount(2);
    ScriptedRemotingClient client = topic.connectToNode(0, 1);
    client.channel.setResponseCode(ResponseCode.REQUEST_CODE_NOT_SUPPORTED);
    client.sendHeartbeat("member", "CLUSTERING", List.of(subscriber));

    for (int round = 0; round < 6; round++) {
      assertThat(client.tryLock("member", subscriber, 0)).as("lock with a buffer").isFalse();
      topic.scenario.runForMs(5000);
      client.commitOffset(subscriber, 0, 1);
    }

    topic.scenario.runForMs(7000);
    client.tryLock("member", subscriber, 0);
    topic.scenario.runForMs(7000);
    assertThat(client.tryLock("member", subscriber, 0)).as("lock without a buffer").isTrue();
  }
}
