package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.DescribeQueuesResponse;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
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

  @Test
  void archivedQueuesAreFetchedInTheOrderOfTheirRanks() {
    List<Request> requests = new ArrayList<>();
    List<FetchRequest> fetches = new ArrayList<>();
    fixture.appendMessages("a1", "a2");
    fixture.brokers.appendMessage(1, "b", "", "b1");
    fixture.brokers.appendMessage(1, "b", "", "b2");
    fixture.brokers.setScript(
        FrameType.FETCH,
        (request, body) -> {
          requests.add(request);
          fetches.add(FetchRequest.decode(body));
        });
    // This budget allows one fetch at a time.
    fixture.startConsumer(
        fixture.client.newReader().topics("orders").prefetchBytes(16 << 10), message -> {});

    for (int index = 0; index < 3; index++) {
      FetchRequest fetch = fetches.get(index);
      requests
          .get(index)
          .sendResponse(
              target -> {
                DeliveryEntries.writeRank(target, fetch.queueId() == 0 ? 200 : 100);
                DeliveryEntries.writeGap(
                    target, fetch.queueId(), fetch.startOffset(), fetch.startOffset() + 1);
              });
      fixture.advanceMs(10);
    }

    assertThat(fetches).extracting(FetchRequest::queueId).containsExactly(0, 1, 1, 0);
    assertThat(fetches).allMatch(fetch -> fetch.epoch() == FetchRequest.RANKED_EPOCH);
  }
}
