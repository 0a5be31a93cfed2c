package io.pomelo.integration;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ReceivedMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** The contents file of an archive with sealed queues, and the checks of a cluster against it. */
final class SealedFixture {
  /** A row of the contents file. {@code handle} is a timer handle or a transaction id. */
  private record StoredMessage(
      String kind, Delivery delivery, String handle, List<String> acknowledgingGroups) {
    static StoredMessage parseRow(String row) {
      String[] fields = row.split("\t", -1);
      return new StoredMessage(
          fields[0],
          new Delivery(fields.length > 6 ? fields[6] : "orders", fields[1], fields[2], fields[3]),
          fields[4],
          List.of(fields[5].split(",", -1)));
    }
  }

  private record Delivery(String topic, String key, String body, String messageId) {
    /** Neither a keyless message nor a timer that fired in a sealed queue has an order. */
    List<String> getOrderScope() {
      return List.of(topic, key.isEmpty() || body.startsWith("fired-") ? messageId : key);
    }
  }

  private final List<StoredMessage> messages;
  private final PomeloClient client;
  private final AdminClient admin;

  SealedFixture(String name, PomeloClient client) throws IOException {
    this.client = client;
    admin = client.newAdminClient();
    messages =
        Files.readAllLines(ReleaseArchive.DIRECTORY.resolve(name + ".tsv")).stream()
            .map(StoredMessage::parseRow)
            .toList();
  }

  void awaitConversion() {
    for (String topic : listTopics()) {
      await()
          .atMost(ReleaseArchive.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(admin.describeTopic(topic).sealedRanges())
                      .as("sealed ranges of %s; %s", topic, admin.getGrowth().describeGrowth())
                      .isEmpty());
    }
  }

  void checkMessageIds() {
    for (StoredMessage message : messages) {
      assertThat(getDetails(message).body()).asString().isEqualTo(message.delivery().body());
    }
  }

  void cancelTimers() {
    try (Producer producer = client.newProducer()) {
      for (StoredMessage timer : listMessages("timer")) {
        // The timers were due a year after the fixture was made.
        boolean isPending = getDetails(timer).deliverAtMs() > System.currentTimeMillis();
        assertThat(producer.cancelTimer(timer.handle()))
            .isEqualTo(isPending ? CancelResult.CANCELLED : CancelResult.ALREADY_FIRED);
      }
    }
  }

  /** Commits the newest transaction first. */
  void commitTransactions() {
    List<String> transactionIds =
        listMessages("half").stream().map(StoredMessage::handle).distinct().toList();
    assertThat(admin.listTransactions())
        .extracting(OpenTransaction::transactionId)
        .containsExactlyInAnyOrderElementsOf(transactionIds);
    transactionIds.reversed().forEach(admin::commitTransaction);
  }

  /** Checks that {@code group} receives exactly what it has not acknowledged, in key order. */
  void checkDeliveries(String group) {
    checkDeliveries(
        client.newConsumer(group),
        group,
        message -> !message.acknowledgingGroups().contains(group));
  }

  /** Checks that {@code consumer} receives all messages, in key order. */
  void checkReplay(ConsumerBuilder consumer) {
    checkDeliveries(consumer, "a replay", _ -> true);
  }

  private void checkDeliveries(
      ConsumerBuilder consumer, String name, Predicate<StoredMessage> isExpected) {
    Map<List<String>, List<Delivery>> expectedByScope =
        messages.stream()
            .filter(message -> !message.kind().equals("timer"))
            .filter(isExpected)
            .map(StoredMessage::delivery)
            .collect(groupingBy(Delivery::getOrderScope));
    List<Delivery> deliveries = new CopyOnWriteArrayList<>();
    try (Consumer _ =
        consumer
            .topics(listTopics().toArray(String[]::new))
            .ordered()
            .start(message -> recordDelivery(message, deliveries))) {
      await()
          .atMost(ReleaseArchive.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(deliveries.stream().collect(groupingBy(Delivery::getOrderScope)))
                      .as("deliveries to %s", name)
                      .isEqualTo(expectedByScope));
    }
  }

  /** Ignores a timer that was due before the test could cancel it. */
  private static void recordDelivery(ReceivedMessage message, List<Delivery> deliveries) {
    if (!message.getBodyAsString().startsWith("timer-")
        || message.getDeliverAtMs() > System.currentTimeMillis()) {
      deliveries.add(
          new Delivery(
              message.getTopic(),
              Objects.requireNonNullElse(message.getKey(), ""),
              message.getBodyAsString(),
              message.getMessageId()));
    }
  }

  private List<String> listTopics() {
    return messages.stream().map(message -> message.delivery().topic()).distinct().toList();
  }

  private List<StoredMessage> listMessages(String kind) {
    List<StoredMessage> matches =
        messages.stream().filter(message -> message.kind().equals(kind)).toList();
    assertThat(matches).isNotEmpty();
    return matches;
  }

  private MessageDetails getDetails(StoredMessage message) {
    return admin.getMessages().getMessage(message.delivery().messageId());
  }
}
