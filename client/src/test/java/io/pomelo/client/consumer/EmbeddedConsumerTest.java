package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.consumer.options.PollDemand;
import io.pomelo.client.consumer.pool.DeferredCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Tests the members that a node runs for gRPC clients. No poll waits in any test. */
class EmbeddedConsumerTest implements PollDemand {
  private static final int PREFETCH_BYTES = 16 << 10;

  private final ConsumerFixture fixture = new ConsumerFixture();
  private final List<Runnable> nextPollTasks = new ArrayList<>();

  @Override
  public boolean isPollWaiting() {
    return false;
  }

  @Override
  public void runAtNextPoll(Runnable task) {
    nextPollTasks.add(task);
  }

  @Test
  void skippedMessageIsCommittedOnlyAfterTheNextPoll() {
    fixture.startConsumer(createBuilder("created"), message -> {});
    fixture.brokers.appendMessage(0, "a", "paid", "a1");
    fixture.advanceMs(500);
    assertThat(fixture.brokers.getProgress(0).watermark()).isZero();

    nextPollTasks.forEach(Runnable::run);
    fixture.advanceMs(500);

    assertThat(fixture.brokers.getProgress(0).watermark()).isEqualTo(1);
  }

  @Test
  void acknowledgementIsCommittedDuringTheNextCallOfItsKey() {
    List<Long> watermarks = new ArrayList<>();
    fixture.startConsumer(
        createBuilder(),
        message -> {
          if (message.getOffset() == 1) {
            fixture.advanceMs(200);
            watermarks.add(fixture.brokers.getProgress(0).watermark());
          }
        });

    fixture.appendMessages("a1", "a2");
    fixture.advanceMs(100);

    assertThat(watermarks).containsExactly(1L);
  }

  @Test
  void bodyBeyondTheBudgetIsLoadedOnlyOnDemand() {
    String body = "a".repeat(2 * PREFETCH_BYTES);
    List<Boolean> bodyChecks = new ArrayList<>();
    List<CompletableFuture<ReceivedMessage>> loads = new ArrayList<>();
    fixture.startConsumer(
        createBuilder(),
        message -> {
          bodyChecks.add(DeferredCall.ofCurrentThread().hasBody());
          loads.add(DeferredCall.ofCurrentThread().loadMessage());
        });

    fixture.appendMessages("a1", body);
    fixture.advanceMs(200);

    assertThat(bodyChecks).containsExactly(true, false);
    assertThat(loads.get(1))
        .isCompletedWithValueMatching(message -> message.getBodyAsString().equals(body));
  }

  @Test
  void releasedMessageIsRefetchedAfterItsWithdrawal() {
    List<String> bodies = new ArrayList<>();
    fixture.startConsumer(
        createBuilder(),
        message -> {
          bodies.add(message.getBodyAsString());
          DeferredCall.ofCurrentThread().releaseMessage();
          if (bodies.size() == 1) {
            throw new DeferredCall.WithdrawnException();
          }
        });

    fixture.appendMessages("a1", "a2");
    fixture.advanceMs(500);

    assertThat(bodies).containsExactly("a1", "a1", "a2");
  }

  private ConsumerBuilder createBuilder(String... tags) {
    return ((DefaultConsumerBuilder) fixture.client.newConsumer("stock"))
        .setPollDemand(this)
        .topic("orders", tags)
        .prefetchBytes(PREFETCH_BYTES)
        .commitInterval(Duration.ofMillis(100));
  }
}
