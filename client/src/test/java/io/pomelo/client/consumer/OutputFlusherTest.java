package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.Consumer;
import io.pomelo.protocol.consumer.QueueProgress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutputFlusherTest {
  private final ConsumerFixture fixture = new ConsumerFixture();
  private final List<String> bufferedBodies = new ArrayList<>();
  private final List<String> storedBodies = new ArrayList<>();
  private int flushCount;

  @Test
  void failedFlushFailsTheMessagesThatOtherWorkersHaveBuffered() {
    Consumer consumer =
        fixture.startConsumer(
            fixture
                .newBuilder()
                .flushBeforeAcknowledging(
                    () -> {
                      bufferedBodies.clear();
                      if (++flushCount == 1) {
                        throw new IOException("the database rolled back");
                      }
                    }),
            message -> {
              bufferedBodies.add(message.getBodyAsString());
              if (message.getKey().equals("a")) {
                fixture.appendMessages("b1");
                fixture.advanceMs(100);
              }
            });

    fixture.appendMessages("a1");
    fixture.advanceMs(200);

    assertThatThrownBy(() -> consumer.getTermination().getNow(null))
        .hasMessageContaining("rolled back");
    assertThat(fixture.brokers.getProgress(0)).isEqualTo(new QueueProgress(0, List.of()));
  }

  @Test
  void flushesDoNotOverlap() {
    List<String> events = new ArrayList<>();
    fixture.startConsumer(
        fixture
            .newBuilder()
            .flushBeforeAcknowledging(
                () -> {
                  events.add("begin");
                  if (++flushCount == 1) {
                    fixture.appendMessages("b1");
                    fixture.advanceMs(1000);
                    events.add("watermark " + fixture.brokers.getProgress(0).watermark());
                  }
                  events.add("end");
                }),
        message -> events.add(message.getBodyAsString()));

    fixture.appendMessages("a1");
    fixture.advanceMs(1000);

    assertThat(events).containsExactly("a1", "begin", "b1", "watermark 0", "end", "begin", "end");
    assertThat(fixture.brokers.getProgress(0).watermark()).isEqualTo(2);
  }

  @Test
  void hungCallDoesNotWithholdTheFlushOfItsWorkersEarlierTasks() {
    List<Object> stateDuringCall = new ArrayList<>();
    fixture.startConsumer(
        fixture
            .newBuilder()
            .flushBeforeAcknowledging(
                () -> {
                  storedBodies.addAll(bufferedBodies);
                  bufferedBodies.clear();
                }),
        message -> {
          if (message.getKey().equals("b")) {
            fixture.advanceMs(2000);
            stateDuringCall.addAll(
                List.of(List.copyOf(storedBodies), fixture.brokers.getProgress(0).watermark()));
          }
          bufferedBodies.add(message.getBodyAsString());
        });

    fixture.appendMessages("a1", "b1");
    fixture.advanceMs(100);

    assertThat(stateDuringCall).containsExactly(List.of("a1"), 1L);
  }
}
