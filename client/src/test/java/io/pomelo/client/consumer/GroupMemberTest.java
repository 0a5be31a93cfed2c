package io.pomelo.client.consumer;

import static io.pomelo.client.consumer.ScriptedBrokerGroup.LEADER_ID;
import static io.pomelo.client.consumer.ScriptedBrokerGroup.LEASE_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.Consumer;
import io.pomelo.client.consumer.pool.DeferredCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class GroupMemberTest {
  private final ConsumerFixture fixture = new ConsumerFixture();
  private final ScriptedBrokerGroup brokers = fixture.brokers;

  @Test
  void revokedQueueIsReleasedOnlyAfterItsRunningHandlerReturnsWithoutKeyLeases() {
    brokers.disableKeyLeases();
    AtomicBoolean grantedWhileRunning = new AtomicBoolean();
    Consumer consumer =
        fixture.startConsumer(
            message -> {
              brokers.revokeQueue(0);
              fixture.advanceMs(2000);
              grantedWhileRunning.set(brokers.isGranted(0));
            });

    fixture.appendMessages("a1", "a2");
    fixture.advanceMs(100);

    assertThat(grantedWhileRunning).isTrue();
    assertThat(brokers.isGranted(0)).isFalse();
    assertThat(brokers.getProgress(0).watermark()).isEqualTo(1);
    assertThat(fixture.listHandledBodies()).containsExactly("a1");
    assertThat(consumer.getAssignedQueueCount()).isEqualTo(1);
  }

  @Test
  void prefetchedMessagesAreNotHandledAfterProcessPauseOutlastsLease() {
    fixture.startConsumer(
        message -> {
          brokers.pauseNode(LEADER_ID);
          fixture.runtime.getClock().advanceMs(LEASE_MS);
        });

    fixture.appendMessages("a1", "a2", "b1");
    fixture.advanceMs(1000);

    assertThat(fixture.listHandledBodies()).containsExactly("a1");
  }

  @Test
  void deferredCallEndsWithTheLeaseAndItsWithdrawalIsNoAttempt() {
    List<Boolean> startChecks = new ArrayList<>();
    List<Integer> attempts = new ArrayList<>();
    fixture.startConsumer(
        message -> {
          attempts.add(message.getAttempt());
          if (startChecks.isEmpty()) {
            DeferredCall call = DeferredCall.ofCurrentThread();
            startChecks.add(call.mayStart());
            brokers.pauseNode(LEADER_ID);
            fixture.runtime.getClock().advanceMs(LEASE_MS);
            startChecks.add(call.mayStart());
            throw new DeferredCall.WithdrawnException();
          }
        });

    fixture.appendMessages("a1", "a2");
    fixture.advanceMs(100);
    brokers.resumeNode(LEADER_ID);
    fixture.advanceMs(5000);

    assertThat(startChecks).containsExactly(true, false);
    assertThat(fixture.listHandledBodies()).containsExactly("a1", "a2");
    assertThat(attempts).containsExactly(1, 1, 1);
  }

  @Test
  void leaseCountsFromTransmissionOfHeartbeat() {
    fixture.startConsumer(message -> {});
    brokers.pauseNode(LEADER_ID);
    fixture.advanceMs(2500);
    brokers.resumeNode(LEADER_ID);
    fixture.runtime.runTasks();
    brokers.pauseNode(LEADER_ID);
    fixture.advanceMs(LEASE_MS - 1500);

    fixture.appendMessages("a1");
    fixture.advanceMs(500);
    assertThat(fixture.handledMessages).isEmpty();

    brokers.resumeNode(LEADER_ID);
    fixture.advanceMs(500);
    assertThat(fixture.listHandledBodies()).containsExactly("a1");
  }

  @Test
  void newMembershipWaitsForHandlersOfTheExpiredOne() {
    List<String> events = new ArrayList<>();
    fixture.startConsumer(
        message -> {
          events.add("begin " + message.getBodyAsString());
          if (events.size() == 1) {
            brokers.endMembership();
            fixture.advanceMs(2000);
            events.add(brokers.hasMember() ? "rejoined" : "not rejoined");
          }
        });

    fixture.appendMessages("a1", "a2");
    fixture.advanceMs(1000);

    assertThat(events).containsExactly("begin a1", "rejoined", "begin a1", "begin a2");
    assertThat(brokers.getProgress(0).watermark()).isEqualTo(2);
  }

  @Test
  void streamMovesToLeaderThenOtherFollowerThenBack() {
    fixture.startConsumer(message -> {});
    assertThat(brokers.listStreamingNodes()).containsExactly(2);

    brokers.pauseNode(2);
    fixture.appendMessages("a1");
    fixture.advanceMs(1000);
    assertThat(brokers.listStreamingNodes()).containsExactly(LEADER_ID);

    brokers.killNode(LEADER_ID);
    fixture.appendMessages("a2");
    fixture.advanceMs(100);
    assertThat(brokers.listStreamingNodes()).containsExactly(1);

    List.of(LEADER_ID, 2).forEach(brokers::resumeNode);
    fixture.advanceMs(7000);
    assertThat(brokers.listStreamingNodes()).containsExactly(2);
    assertThat(fixture.listHandledBodies()).containsExactly("a1", "a2");
  }

  @Test
  void returnToAFollowerTransmitsNoRecordTwice() {
    fixture.startConsumer(message -> {});
    brokers.killNode(2);
    fixture.advanceMs(100);
    brokers.resumeNode(2);
    brokers.pushOnlyBeforeClose(LEADER_ID);
    fixture.appendMessages("a1", "a2", "a3");

    fixture.advanceMs(7000);

    assertThat(brokers.listStreamingNodes()).containsExactly(2);
    assertThat(fixture.listHandledBodies()).containsExactly("a1", "a2", "a3");
    assertThat(brokers.getSentRecordCount()).isEqualTo(3);
  }

  @Test
  void leaderReaderUsesAFollowerOnlyWhileTheLeaderIsSilent() {
    fixture.startConsumer(fixture.newBuilder().readFromLeader(), message -> {});
    assertThat(brokers.listStreamingNodes()).containsExactly(LEADER_ID);

    brokers.pauseNode(LEADER_ID);
    fixture.appendMessages("a1");
    fixture.advanceMs(1000);
    assertThat(fixture.listHandledBodies()).containsExactly("a1");

    brokers.resumeNode(LEADER_ID);
    fixture.advanceMs(7000);
    assertThat(brokers.listStreamingNodes()).containsExactly(LEADER_ID);
  }

  @Test
  void silentLeaderDoesNotDelayTheReturnToAFollower() {
    fixture.startConsumer(message -> {});
    brokers.pauseNode(LEADER_ID);
    List.of(1, 2).forEach(brokers::killNode);
    fixture.advanceMs(150);

    List.of(1, 2).forEach(brokers::resumeNode);
    fixture.appendMessages("a1");
    fixture.advanceMs(200);

    assertThat(fixture.listHandledBodies()).containsExactly("a1");
  }

  @Test
  void retryingAPausedFollowerDoesNotInterruptDelivery() {
    fixture.startConsumer(message -> {});
    brokers.pauseNode(2);
    fixture.advanceMs(1000);

    for (int count = 1; count <= 300; count++) {
      fixture.appendMessages("a" + count);
      fixture.advanceMs(50);
      assertThat(fixture.handledMessages).hasSize(count);
    }
  }

  @Test
  void handlerMayCloseItsConsumer() {
    AtomicReference<Consumer> consumer = new AtomicReference<>();
    consumer.set(fixture.startConsumer(message -> consumer.get().close()));

    fixture.appendMessages("a1", "a2");
    fixture.advanceMs(100);

    assertThat(consumer.get().getTermination()).isCompleted();
    assertThat(brokers.getProgress(0).watermark()).isEqualTo(1);
    assertThat(fixture.runtime.getAllocatedBytes()).isZero();
  }

  @Test
  void closeReportsProgressThatCouldNotBeCommitted() {
    Consumer consumer = fixture.startConsumer(message -> brokers.killNode(LEADER_ID));
    fixture.appendMessages("a1");
    fixture.advanceMs(1000);

    CompletableFuture<Void> termination = consumer.closeAsync();
    fixture.advanceMs(13_000);

    assertThatThrownBy(() -> termination.getNow(null))
        .hasMessageContaining("may be delivered again");
  }

  @Test
  void startFailsForUnknownTopic() {
    CompletableFuture<Consumer> start =
        fixture.newBuilder().topics("missing").startAsync(message -> {});

    fixture.advanceMs(100);

    assertThatThrownBy(() -> start.getNow(null))
        .hasMessageContaining("topic 'missing' does not exist");
    assertThat(brokers.hasMember()).isFalse();
  }

  @Test
  void builderRefusesInvalidSettings() {
    assertThatThrownBy(() -> fixture.client.newConsumer(""))
        .hasMessageContaining("consumer group name");
    assertThatThrownBy(() -> fixture.newBuilder().concurrency(0))
        .hasMessageContaining("concurrency is 0");
    assertThatThrownBy(
            () -> fixture.newBuilder().retryBackoff(Duration.ofSeconds(2), Duration.ofSeconds(1)))
        .hasMessageContaining("maxDelay in ms is 1000");
    assertThatThrownBy(() -> fixture.client.newReader().unordered())
        .hasMessageContaining("needs a consumer group");
    assertThatThrownBy(() -> fixture.client.newReader().start(message -> {}))
        .hasMessageContaining("at least one topic");
  }
}
