package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Consumer;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** The topic that the scripts in {@code src/test} store in the fixtures of releases. */
final class ReleasedOrders {
  private ReleasedOrders() {}

  /** Commits the open transaction, cancels the timer, and consumes both groups' backlogs. */
  static void assertContents(PomeloClient client, int eventCount) {
    AdminClient admin = client.newAdminClient();
    assertThat(admin.listTopics()).extracting(TopicMetadata::name).containsExactly("orders");
    assertThat(admin.listTransactions())
        .extracting(OpenTransaction::key)
        .containsExactly("undecided");
    admin.commitTransaction(admin.listTransactions().getFirst().transactionId());

    List<String> otherBodies = new ArrayList<>(List.of("committed", "half", "held"));
    MessageDetails timer =
        admin
            .getMessages()
            .findMessages(MessageQuery.ALL.withKey("timer"))
            .readPageAsync(1)
            .join()
            .getFirst();
    // The timer was due a year after the fixture was made.
    if (timer.deliverAtMs() > System.currentTimeMillis()) {
      assertThat(client.newProducer().cancelTimer(timer.timerHandle()))
          .isEqualTo(CancelResult.CANCELLED);
    } else {
      otherBodies.add("timer");
    }
    assertDeliveries(client, "stock", 50, eventCount, otherBodies);
    assertDeliveries(client, "audit", 0, eventCount, otherBodies);
  }

  private static void assertDeliveries(
      PomeloClient client,
      String group,
      int firstNumber,
      int eventCount,
      List<String> otherBodies) {
    List<String> expectedBodies = new ArrayList<>(otherBodies);
    IntStream.range(firstNumber, eventCount)
        .forEach(number -> expectedBodies.add("event-" + number));
    List<String> bodies = new CopyOnWriteArrayList<>();
    try (Consumer _ =
        client
            .newConsumer(group)
            .topics("orders")
            .ordered()
            .start(message -> bodies.add(message.getBodyAsString().strip()))) {
      await()
          .atMost(ReleaseArchive.TIMEOUT)
          .untilAsserted(
              () -> assertThat(bodies).containsExactlyInAnyOrderElementsOf(expectedBodies));
    }
    assertThat(bodies).containsSubsequence("half", "held");
    assertThat(
            bodies.stream()
                .filter(body -> body.endsWith("7"))
                .map(body -> Integer.valueOf(body.substring("event-".length())))
                .toList())
        .isSortedAccordingTo(Comparator.naturalOrder());
  }
}
