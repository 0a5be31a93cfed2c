package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Subscriber;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An orderly member has lost a lock, and still buffers messages from before a split. */
class RegainedLockScenarioTest {
  private static final int MESSAGE_COUNT = 8;
  private static final int PARENT = 0;

  private final RemotingTopic topic = new RemotingTopic(1, 1);
  private final Subscriber subscriber =
      RemotingTopic.createSubscriber("shipping", ConsumerKind.PUSH);

  @ParameterizedTest(name = "{0} ms after the other member's unlock")
  @ValueSource(ints = {0, 1000})
  void memberWithAnOutdatedBufferGetsNoLock(int delayMs) {
    ScriptedRemotingClient member = topic.connectToNode(0, 0);
    ScriptedRemotingClient other = topic.connectToNode(0, 0);
    member.commitOffset(subscriber, PARENT, 0);
    topic.sendMessages(MESSAGE_COUNT);
    member.sendHeartbeat("member", "CLUSTERING", List.of(subscriber));
    assertThat(member.tryLock("member", subscriber, PARENT)).isTrue();
    pullBacklog(member);
    topic.raiseQueueCount(2);
    for (int second = 0; second < 90; second += 10) {
      topic.scenario.runForMs(10_000);
      member.sendHeartbeat("member", "CLUSTERING", List.of(subscriber));
    }
    other.sendHeartbeat("other", "CLUSTERING", List.of(subscriber));
    assertThat(other.tryLock("other", subscriber, PARENT)).isTrue();
    pullBacklog(other);
    other.commitOffset(subscriber, PARENT, MESSAGE_COUNT);

    other.releaseLock("other", subscriber, PARENT);
    topic.scenario.runForMs(delayMs);

    assertThat(member.tryLock("member", subscriber, PARENT))
        .as("the lock with an outdated buffer")
        .isFalse();
    topic.scenario.runForMs(4000);
    assertThat(member.tryLock("member", subscriber, PARENT)).as("the lock after a reset").isTrue();
  }

  private void pullBacklog(ScriptedRemotingClient client) {
    long offset = client.queryOffset(RequestCode.QUERY_CONSUMER_OFFSET, subscriber, PARENT);
    client.pullMessages(subscriber, PARENT, offset, MESSAGE_COUNT);
  }
}
