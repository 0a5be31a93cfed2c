package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.consumer.DescribeQueuesResponse;
import io.pomelo.protocol.frame.FrameType;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueueReaderTest {
  private final ConsumerFixture fixture = new ConsumerFixture();

  @Test
  void releasesTheFailureOfAMessageThatHasSucceeded() {
    List<WeakReference<String>> descriptions = new ArrayList<>();
    fixture.startConsumer(
        fixture.client.newReader().topics("orders"),
        message -> {
          if (message.getAttempt() == 1) {
            throw new IllegalStateException() {
              @Override
              @SuppressWarnings("OverrideThrowableToString") // The reader retains this string.
              public String toString() {
                String description = "failure of " + message;
                descriptions.add(new WeakReference<>(description));
                return description;
              }
            };
          }
        });

    fixture.appendMessages("a1");
    fixture.advanceMs(1000);
    System.gc();

    assertThat(fixture.listHandledBodies()).containsExactly("a1");
    assertThat(descriptions).isNotEmpty().allMatch(description -> description.refersTo(null));
  }

  @Test
  void slowDescriptionsLeaveMostOfTheTimeToFetches() {
    fixture.startConsumer(fixture.client.newReader().topics("orders"), message -> {});
    fixture.brokers.setScript(
        FrameType.DESCRIBE_QUEUES,
        (request, body) ->
            fixture.runtime.schedule(
                Duration.ofMillis(90),
                () -> request.sendResponse(new DescribeQueuesResponse(List.of(), 0, 0))));

    fixture.advanceMs(9000);

    assertThat(fixture.brokers.countRequests(FrameType.DESCRIBE_QUEUES)).isBetween(10, 40);
  }
}
