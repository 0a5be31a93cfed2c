package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaSelectorTest {
  private static final List<Integer> FOLLOWER_IDS = List.of(1, 2);

  private final ConsumerFixture fixture = new ConsumerFixture();

  @Test
  void lateResponseDoesNotMoveRequestsBackToTheSlowReplica() {
    fixture.startConsumer(fixture.client.newReader().topics("orders"), message -> {});
    FOLLOWER_IDS.forEach(fixture.brokers::pauseNode);
    fixture.appendMessages("a1");
    fixture.advanceMs(1500);
    assertThat(fixture.listHandledBodies()).containsExactly("a1");

    FOLLOWER_IDS.forEach(fixture.brokers::resumeNode);
    fixture.advanceMs(200);
    FOLLOWER_IDS.forEach(fixture.brokers::pauseNode);
    fixture.appendMessages("a2");
    fixture.advanceMs(300);

    assertThat(fixture.listHandledBodies()).containsExactly("a1", "a2");
  }
}
