package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.BatchHandler;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.StopConsumingException;
import io.pomelo.protocol.consumer.QueueProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchHandlerTest {
  private final ConsumerFixture fixture = new ConsumerFixture();
  private final ScriptedBrokerGroup brokers = fixture.brokers;
  private final List<String> batches = new ArrayList<>();

  @Test
  void hungBatchIsAbandonedAfterAnOperatorDeadLettersAnyOfItsMessages() {
    List<String> handledBodies = new ArrayList<>();
    var unused =
        fixture
            .newBuilder()
            .startBatchAsync(
                messages -> {
                  if (messages.size() == 3) {
                    fixture.advanceMs(7000);
                    fixture.brokers.acknowledgeOffset(0, 1);
                    fixture.advanceMs(3000);
                    handledBodies.add("end of the hung call");
                  } else {
                    messages.forEach(message -> handledBodies.add(message.getBodyAsString()));
                  }
                });

    fixture.appendMessages("a1", "a-hung", "a3");
    fixture.advanceMs(500);

    assertThat(handledBodies).containsExactly("a1", "a3", "end of the hung call");
  }

  @Test
  void batchesSpanKeysUpToTheLimitAndAreAcknowledgedOnReturn() {
    List<Long> watermarksDuringCalls = new ArrayList<>();
    startConsumer(
        fixture.newBuilder().maxBatchSize(3).concurrency(1),
        messages -> {
          fixture.advanceMs(1000);
          watermarksDuringCalls.add(brokers.getProgress(0).watermark());
        });

    fixture.appendMessages("a1", "a2", "b1", "b2", "b3");
    fixture.advanceMs(1000);

    assertThat(batches).containsExactly("a1 a2 b1", "b2 b3");
    assertThat(watermarksDuringCalls).containsExactly(0L, 3L);
    assertThat(brokers.getProgress(0).watermark()).isEqualTo(5);
  }

  @Test
  void concurrentBatchesShareNoKey() {
    startConsumer(
        fixture.newBuilder(),
        messages -> {
          if (batches.size() == 1) {
            fixture.appendMessages("a2", "c1", "b2", "d1");
            fixture.advanceMs(100);
          }
        });

    fixture.appendMessages("a1", "b1");
    fixture.advanceMs(100);

    assertThat(batches).containsExactly("a1 b1", "c1 d1", "a2 b2");
  }

  @Test
  void invalidMessageFailsOneBatchAndThenBlocksOnlyItsKey() {
    startConsumer(
        fixture.newBuilder().retryBackoff(Duration.ofSeconds(1), Duration.ofMinutes(1)),
        messages -> {
          if (messages.stream().anyMatch(message -> message.getBodyAsString().equals("a2"))) {
            throw new IOException("constraint violation");
          }
        });

    fixture.appendMessages("a1", "b1", "a2", "b2", "a3");
    fixture.advanceMs(900);
    assertThat(batches).containsExactly("a1 a2 a3 b1 b2");
    assertThat(brokers.getProgress(0)).isEqualTo(new QueueProgress(0, List.of()));

    fixture.advanceMs(500);
    fixture.appendMessages("b3", "a4", "b4");
    fixture.advanceMs(400);
    assertThat(batches.subList(1, batches.size())).containsExactly("a1", "b1", "a2", "b2", "b3 b4");
    assertThat(brokers.getProgress(0).watermark()).isEqualTo(2);
  }

  @Test
  void failureOfASharedBatchDeadLettersNoMessage() {
    startConsumer(
        fixture.newBuilder().deadLetterAfter(1),
        messages -> {
          if (batches.size() == 1) {
            throw new IOException("deadlock detected");
          }
        });

    fixture.appendMessages("a1", "b1");
    fixture.advanceMs(1000);

    assertThat(batches).containsExactly("a1 b1", "a1", "b1");
    assertThat(brokers.getProgress(0).watermark()).isEqualTo(2);
  }

  @Test
  void stoppingHandlerLeavesItsBatchUnacknowledged() {
    Consumer consumer =
        startConsumer(
            fixture.newBuilder(),
            messages -> {
              throw new StopConsumingException("limit reached");
            });

    fixture.appendMessages("a1", "b1");
    fixture.advanceMs(200);

    assertThat(consumer.getTermination()).isCompleted();
    assertThat(brokers.getProgress(0)).isEqualTo(new QueueProgress(0, List.of()));
  }

  private Consumer startConsumer(ConsumerBuilder builder, BatchHandler handler) {
    CompletableFuture<Consumer> start =
        builder.startBatchAsync(
            messages -> {
              batches.add(
                  String.join(
                      " ", messages.stream().map(ReceivedMessage::getBodyAsString).toList()));
              handler.handleBatch(messages);
            });
    fixture.advanceMs(100);
    assertThat(start).isCompleted();
    return start.join();
  }
}
