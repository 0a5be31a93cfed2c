package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.Consumer;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.StopConsumingException;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderedDispatchTest {
  private static final int PREFETCH_BYTES = 16 << 10;

  private final ConsumerFixture fixture = new ConsumerFixture();
  private final ScriptedBrokerGroup brokers = fixture.brokers;
  private final Set<String> failingKeys = new HashSet<>();

  @Test
  void otherKeysRunWhileAHandlerBlocks() {
    fixture.startConsumer(
        message -> {
          if (message.getBodyAsString().equals("a1")) {
            fixture.appendMessages("a3", "b2");
            fixture.advanceMs(100);
          }
        });

    fixture.appendMessages("a1", "a2", "b1");
    fixture.advanceMs(100);

    assertThat(fixture.listHandledBodies()).containsExactly("b1", "b2", "a1", "a2", "a3");
  }

  @Test
  void failingKeyBlocksOnlyItselfAndIsNotCommitted() {
    failingKeys.add("a");
    fixture.startConsumer(this::failSelectedKeys);

    fixture.appendMessages("b1", "a1", "b2", "a2", "c1", "c2");
    fixture.advanceMs(1000);

    assertThat(fixture.listHandledBodies()).containsExactly("b1", "b2", "c1", "c2");
    assertThat(brokers.getProgress(0))
        .isEqualTo(new QueueProgress(1, List.of(new OffsetRange(2, 3), new OffsetRange(4, 6))));
  }

  @Test
  void blockedKeyIsRefetchedFromAnotherReplicaIfTheFirstDoesNotAnswer() {
    failingKeys.add("a");
    fixture.startConsumer(this::failSelectedKeys);
    fixture.appendMessages("a1", "a2");
    fixture.advanceMs(50);
    brokers.ignoreFetches(brokers.listStreamingNodes().get(0));

    failingKeys.clear();
    fixture.advanceMs(2000);

    assertThat(fixture.listHandledBodies()).containsExactly("a1", "a2");
  }

  @Test
  void nextOwnerSkipsAcknowledgedRanges() {
    failingKeys.add("a");
    Consumer first = fixture.startConsumer(this::failSelectedKeys);
    fixture.appendMessages("a1", "b1", "a2", "b2");
    fixture.advanceMs(50);
    CompletableFuture<Void> termination = first.closeAsync();
    fixture.advanceMs(50);
    assertThat(termination).isCompleted();

    fixture.startConsumer(message -> {});
    fixture.advanceMs(1000);

    assertThat(fixture.listHandledBodies()).containsExactly("b1", "b2", "a1", "a2");
    assertThat(brokers.getProgress(0).watermark()).isEqualTo(4);
  }

  @Test
  void retryDelayDoublesUpToItsMaximum() {
    Map<Integer, Long> timesByAttempt = new TreeMap<>();
    fixture.startConsumer(
        fixture.newBuilder().retryBackoff(Duration.ofSeconds(1), Duration.ofSeconds(3)),
        message -> {
          timesByAttempt.put(message.getAttempt(), fixture.runtime.getClock().getWallTimeMs());
          throw new IOException("database is down");
        });

    fixture.appendMessages("a1");
    fixture.advanceMs(10_000);

    assertThat(timesByAttempt.values())
        .map(timeMs -> (timeMs - timesByAttempt.get(1)) / 1000)
        .containsExactly(0L, 1L, 3L, 6L, 9L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2 * PREFETCH_BYTES})
  void backlogOfBlockedKeyHoldsNoCreditAndIsRefetchedInOrder(int bodySize) {
    failingKeys.add("a");
    fixture.startConsumer(
        fixture.newBuilder().prefetchBytes(PREFETCH_BYTES), this::failSelectedKeys);
    for (int i = 0; i < 100; i++) {
      fixture.appendMessages("a".repeat(bodySize), "b" + i);
    }
    fixture.advanceMs(5000);
    assertThat(fixture.handledMessages)
        .hasSize(100)
        .allMatch(message -> message.getKey().equals("b"));

    fixture.handledMessages.clear();
    failingKeys.clear();
    fixture.advanceMs(10_000);

    assertThat(fixture.handledMessages)
        .map(ReceivedMessage::getOffset)
        .isEqualTo(LongStream.range(0, 100).mapToObj(i -> 2 * i).toList());
    assertThat(brokers.getProgress(0).watermark()).isEqualTo(200);
  }

  @Test
  void keylessMessagesOfAQueueStayInOrder() {
    fixture.startConsumer(
        message -> {
          if (message.getBodyAsString().equals("first") && message.getAttempt() == 1) {
            throw new IOException("database is down");
          }
        });

    brokers.appendMessage(0, "", "", "first");
    brokers.appendMessage(0, "", "", "second");
    brokers.appendMessage(1, "", "", "other queue");
    fixture.advanceMs(500);

    assertThat(fixture.listHandledBodies()).containsExactly("other queue", "first", "second");
  }

  @Test
  void failureBlocksWholeQueueWhenOrderedByQueue() {
    failingKeys.add("b");
    fixture.startConsumer(fixture.newBuilder().orderedByQueue(), this::failSelectedKeys);
    fixture.appendMessages("a1", "b1", "a2", "c1");
    fixture.advanceMs(500);
    assertThat(fixture.listHandledBodies()).containsExactly("a1");

    failingKeys.clear();
    fixture.advanceMs(1000);

    assertThat(fixture.listHandledBodies()).containsExactly("a1", "b1", "a2", "c1");
  }

  @Test
  void tagsAreComparedExactlyOnDeliveryAndOnRefetch() {
    failingKeys.add("a");
    fixture.startConsumer(
        fixture.client.newConsumer("stock").topic("orders", "paid"), this::failSelectedKeys);
    List.of("paid", "created", "", "paid", "created")
        .forEach(tag -> brokers.appendMessage(0, "a", tag, ""));
    fixture.advanceMs(50);

    failingKeys.clear();
    fixture.advanceMs(1000);

    assertThat(fixture.handledMessages).map(ReceivedMessage::getOffset).containsExactly(0L, 3L);
    assertThat(brokers.getProgress(0).watermark()).isEqualTo(5);
  }

  @Test
  void stoppingHandlerLeavesItsMessageUnacknowledged() {
    Consumer consumer =
        fixture.startConsumer(
            message -> {
              if (message.getOffset() == 1) {
                throw new StopConsumingException("limit reached");
              }
            });

    fixture.appendMessages("a1", "a2", "b1");
    fixture.advanceMs(100);

    assertThat(consumer.getTermination()).isCompleted();
    assertThat(brokers.getProgress(0)).isEqualTo(new QueueProgress(1, List.of()));
    assertThat(brokers.hasMember()).isFalse();
  }

  @Test
  void failedFlushAcknowledgesNothing() {
    Consumer consumer =
        fixture.startConsumer(
            fixture
                .newBuilder()
                .flushBeforeAcknowledging(
                    () -> {
                      throw new IOException("broken pipe");
                    }),
            message -> {});

    fixture.appendMessages("a1", "b1");
    fixture.advanceMs(100);

    assertThat(fixture.handledMessages).hasSize(2);
    assertThatThrownBy(() -> consumer.getTermination().getNow(null))
        .hasMessageContaining("broken pipe");
    assertThat(brokers.getProgress(0)).isEqualTo(new QueueProgress(0, List.of()));
  }

  @Test
  void readerReceivesOldAndNewMessagesWithoutJoining() {
    fixture.appendMessages("a1", "a2");
    fixture.startConsumer(fixture.client.newReader().topics("orders"), message -> {});

    List.of(1, 2).forEach(brokers::killNode);
    fixture.appendMessages("a3");
    fixture.advanceMs(1000);

    assertThat(fixture.listHandledBodies()).containsExactly("a1", "a2", "a3");
    assertThat(brokers.hasMember()).isFalse();
  }

  @Test
  void repeatedTopicCallsSelectTheUnion() {
    fixture.startConsumer(
        fixture
            .client
            .newConsumer("stock")
            .topic("orders", "paid")
            .filteredTopic("orders", "TAGS = 'shipped'")
            .topic("orders", "created")
            .filteredTopic("orders", "TAGS = 'refunded'"),
        message -> {});

    List.of("created", "paid", "viewed", "shipped", "refunded")
        .forEach(tag -> brokers.appendMessage(0, "a", tag, tag));
    fixture.advanceMs(100);

    assertThat(fixture.listHandledBodies())
        .containsExactly("created", "paid", "shipped", "refunded");
  }

  @Test
  void expiredMessagesOfABlockedKeyAreAcknowledgedAndOthersAreNot() {
    failingKeys.addAll(List.of("a", "c"));
    fixture.startConsumer(this::failSelectedKeys);
    for (int i = 0; i < 3000; i++) {
      fixture.appendMessages("a" + i, "b" + i);
    }
    fixture.appendMessages("c1", "a-retained", "c2");
    fixture.advanceMs(200);
    fixture.handledMessages.clear();

    brokers.expireMessages(0, 6000);
    failingKeys.remove("a");
    fixture.advanceMs(2000);

    assertThat(fixture.listHandledBodies()).containsExactly("a0", "a-retained");
    assertThat(brokers.getProgress(0))
        .isEqualTo(new QueueProgress(6000, List.of(new OffsetRange(6001, 6002))));
  }

  @Test
  void successorOfAnExpiredMessageStartsAtTheFirstAttempt() {
    failingKeys.add("a");
    fixture.startConsumer(this::failSelectedKeys);
    fixture.appendMessages("a".repeat(10_000), "a2");
    fixture.advanceMs(500);

    brokers.expireMessages(0, 1);
    failingKeys.clear();
    fixture.advanceMs(2000);

    assertThat(fixture.handledMessages).map(ReceivedMessage::getAttempt).containsExactly(1);
    assertThat(brokers.getProgress(0).watermark()).isEqualTo(2);
  }

  private void failSelectedKeys(ReceivedMessage message) throws IOException {
    if (failingKeys.contains(message.getKey())) {
      throw new IOException("key " + message.getKey() + " fails");
    }
  }
}
