package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.frame.FrameType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MassRecoveryTest {
  private static final int KEY_COUNT = 1000;

  private final ConsumerFixture fixture = new ConsumerFixture();

  @Test
  void keysThatRecoverTogetherShareTheirRefetches() {
    AtomicBoolean isDatabaseDown = new AtomicBoolean(true);
    fixture.startConsumer(
        fixture.newBuilder().retryBackoff(Duration.ofSeconds(1), Duration.ofSeconds(1)),
        message -> {
          if (isDatabaseDown.get() || message.getKey().equals("key-7")) {
            throw new IllegalStateException("the database is down");
          }
        });
    List<String> bodies = IntStream.range(0, 20).mapToObj(Integer::toString).toList();
    for (String body : bodies) {
      IntStream.range(0, KEY_COUNT)
          .forEach(i -> fixture.brokers.appendMessage(0, "key-" + i, "", body));
    }
    fixture.advanceMs(500);

    isDatabaseDown.set(false);
    fixture.advanceMs(5000);

    assertThat(
            fixture.handledMessages.stream()
                .collect(
                    Collectors.groupingBy(
                        ReceivedMessage::getKey,
                        Collectors.mapping(ReceivedMessage::getBodyAsString, Collectors.toList())))
                .values())
        .hasSize(KEY_COUNT - 1)
        .allMatch(bodies::equals);
    assertThat(fixture.brokers.getProgress(0).watermark()).isEqualTo(7);
    assertThat(fixture.brokers.countRequests(FrameType.FETCH)).isLessThan(KEY_COUNT / 5);
  }
}
