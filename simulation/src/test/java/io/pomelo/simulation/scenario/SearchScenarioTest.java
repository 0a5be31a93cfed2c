package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.pomelo.client.AdminClient;
import io.pomelo.client.MessageAdmin;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.MessageSearch;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.inspection.GroupDelivery;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.inspection.TimerCount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SearchScenarioTest {
  private final Scenario scenario = new Scenario(2);
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 4);
  private final AdminClient admin = topic.sender.client.newAdminClient();
  private final MessageAdmin messages = admin.getMessages();
  private final MessageQuery query = MessageQuery.ALL.withTopic("scripted");

  @Test
  void timelineOfAKeyShowsEachStateAcrossTopicsAndALeaderChange() {
    ScriptedTopic timeouts = new ScriptedTopic(scenario, "timeouts", 2);
    RecordingConsumer consumer = topic.startConsumer();
    topic.sendBodies(List.of("handled"));
    topic.sendBodies("other key", List.of("other"));
    consumer.awaitBodies(2);
    consumer.setFailing(true);
    topic.sendBodies(List.of("failing"));
    Transaction transaction =
        scenario.awaitResult(
            topic
                .sender
                .newTransactionProducer(_ -> TransactionState.UNKNOWN)
                .prepareAsync(
                    timeouts.buildMessage("half timer").delay(Duration.ofHours(3)).build(),
                    topic.buildMessage("half").build()));
    topic.sendBodies(List.of("waiting"));
    List<SendResult> timers =
        timeouts.sendMessages(
            List.of(
                timeouts.buildMessage("scheduled").delay(Duration.ofMinutes(30)).build(),
                timeouts.buildMessage("cancelled").delay(Duration.ofHours(2)).build()));
    scenario.awaitResult(
        topic.sender.producer.cancelTimerAsync(timers.getLast().getTimerHandle().orElseThrow()));
    scenario.replaceLeader();
    scenario.runForMs(3000);

    List<MessageDetails> timeline =
        readAllPages(messages.findMessages(MessageQuery.ALL.withKey("order")), 3);

    assertThat(timeline)
        .extracting(
            SearchScenarioTest::getBody, MessageDetails::state, MessageDetails::transactionId)
        .containsExactly(
            tuple("handled", MessageState.VISIBLE, null),
            tuple("failing", MessageState.VISIBLE, null),
            tuple("half", MessageState.HALF, transaction.getId()),
            tuple("waiting", MessageState.WAITING, transaction.getId()),
            tuple("scheduled", MessageState.SCHEDULED, null),
            tuple("cancelled", MessageState.CANCELLED, null),
            tuple("half timer", MessageState.HALF, transaction.getId()));
    assertThat(timeline.get(0).deliveries())
        .containsExactly(new GroupDelivery("scripted", true, null));
    assertThat(Objects.requireNonNull(timeline.get(1).deliveries().getFirst().failure()).error())
        .contains("injected handler failure");
    assertThat(timeline.get(4).timerHandle())
        .isEqualTo(timers.getFirst().getTimerHandle().orElseThrow());
    for (MessageDetails expected : timeline) {
      assertThat(scenario.awaitResult(messages.getMessageAsync(expected.messageId())))
          .usingRecursiveComparison()
          .ignoringFields("deliveries")
          .isEqualTo(expected);
    }
    assertThat(
            scenario.awaitResult(
                admin.listTransactionsAsync(open -> open.producerGroup().equals("scripted"), 10)))
        .extracting(OpenTransaction::topic, OpenTransaction::key, OpenTransaction::waitingCount)
        .containsExactly(tuple("scripted", "order", 1));

    scenario.awaitResult(transaction.rollbackAsync());
    assertThatThrownBy(() -> scenario.awaitResult(messages.getMessageAsync(transaction.getId())))
        .hasMessageContaining(
            transaction.getId() + " was not found: its transaction was rolled back");
    assertThat(scenario.awaitResult(messages.getMessageAsync(timeline.get(3).messageId())).state())
        .isEqualTo(MessageState.VISIBLE);
  }

  @Test
  void mistypedIdOfAColdRecordIsNotFoundAndReportsNoDamage() {
    List<SendResult> results =
        topic.sendMessages(
            Collections.nCopies(8, topic.buildMessage("\0".repeat(500_000)).build()));
    String id = results.getFirst().getMessageId();
    int positionIndex = id.lastIndexOf('-') + 1;

    for (long difference : List.of(1L, 1000L, 1L << 40)) {
      String mistypedId =
          id.substring(0, positionIndex)
              + (Long.parseLong(id.substring(positionIndex)) + difference);
      assertThatThrownBy(() -> scenario.awaitResult(messages.getMessageAsync(mistypedId)))
          .hasMessageContaining(mistypedId + " was not found");
    }

    assertThat(scenario.awaitResult(messages.getMessageAsync(id)).body()).hasSize(500_000);
    assertThat(readAllPages(messages.findMessages(query), 100))
        .hasSize(8)
        .extracting(MessageDetails::bodySize, message -> message.body().length)
        .containsOnly(tuple(500_000, 1024));
    assertThat(scenario.listLogLines("checksum")).isEmpty();
  }

  /** Each body fills a timeline span, whose timestamp can precede the message's creation time. */
  @Test
  void rangeThatStartsAtTheCreationTimeContainsTheMessage() {
    for (int i = 0; i < 10; i++) {
      topic.sendBodies("key", List.of("x".repeat(20_000)));
    }

    assertThat(readAllPages(messages.findMessages(query), 100))
        .hasSize(10)
        .allSatisfy(
            message -> {
              MessageQuery range = query.withTimeRange(message.createdAtMs(), Long.MAX_VALUE);
              assertThat(readAllPages(messages.findMessages(range), 100))
                  .extracting(MessageDetails::messageId)
                  .contains(message.messageId());
            });
  }

  @Test
  void timeRangesAndOffsetsByTimeAreExact() {
    List<Long> startTimesMs = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      scenario.runForMs(500);
      startTimesMs.add(scenario.kernel.getWallTimeMs());
      scenario.runForMs(500);
      for (String key : topic.listKeys()) {
        topic.sendBodies(key, listBodies(300 * round, 300 * (round + 1)));
      }
    }

    List<MessageDetails> found =
        readAllPages(
            messages.findMessages(query.withTimeRange(startTimesMs.get(1), startTimesMs.get(2))),
            70);

    assertThat(
            found.stream()
                .collect(
                    Collectors.groupingBy(
                        MessageDetails::queue,
                        Collectors.mapping(SearchScenarioTest::getBody, Collectors.toList())))
                .values())
        .hasSize(4)
        .containsOnly(listBodies(300, 600));
    startTimesMs.add(scenario.kernel.getWallTimeMs() + 1000);
    assertThat(startTimesMs)
        .map(timeMs -> scenario.awaitResult(messages.findOffsetByTimeAsync("scripted", 3, timeMs)))
        .containsExactly(0L, 300L, 600L, 900L);
  }

  @Test
  void offsetsByTimeFollowTheTimesOfCommits() {
    TransactionProducer producer =
        topic.sender.newTransactionProducer(_ -> TransactionState.UNKNOWN);
    List<Transaction> transactions =
        IntStream.range(0, 12)
            .mapToObj(
                index ->
                    scenario.awaitResult(
                        producer.prepareAsync(
                            topic
                                .buildMessage("message-" + index)
                                .key(topic.listKeys().get(3))
                                .build())))
            .toList();
    List<Long> commitTimesMs = new ArrayList<>();
    for (Transaction transaction : transactions) {
      scenario.runForMs(1100);
      commitTimesMs.add(scenario.kernel.getWallTimeMs());
      scenario.awaitResult(transaction.commitAsync());
    }

    assertThat(commitTimesMs)
        .map(timeMs -> scenario.awaitResult(messages.findOffsetByTimeAsync("scripted", 3, timeMs)))
        .isEqualTo(LongStream.range(0, 12).boxed().toList());
  }

  @Test
  void timersArePagedByDueTimeAndCountedAcrossFineAndCoarseBuckets() {
    long nearMs = scenario.kernel.getWallTimeMs() + Duration.ofMinutes(30).toMillis();
    long distantMs = nearMs + Duration.ofDays(1).toMillis();
    List<SendResult> timers =
        new ArrayList<>(topic.sendTimers(listBodies(0, 500), distantMs, 3_000_000));
    timers.addAll(topic.sendTimers(listBodies(500, 1000), nearMs + 5000, 0));
    timers.addAll(topic.sendTimers(listBodies(1000, 1500), nearMs, 10_000));

    List<MessageDetails> found = readAllPages(messages.findTimers(query), 33);

    assertThat(found).isSortedAccordingTo(Comparator.comparingLong(MessageDetails::deliverAtMs));
    assertThat(found.stream().map(MessageDetails::messageId).sorted().toList())
        .isEqualTo(timers.stream().map(SendResult::getMessageId).sorted().toList());
    assertThat(readAllPages(messages.findTimers(query.withKey("message-7")), 10))
        .map(SearchScenarioTest::getBody)
        .containsExactly("message-7");
    List<TimerCount> counts =
        scenario.awaitResult(
            messages.countTimersAsync(nearMs, Long.MAX_VALUE, Duration.ofSeconds(5)));
    assertThat(counts.stream().mapToLong(TimerCount::count).sum()).isEqualTo(1500);
    assertThat(counts)
        .allMatch(
            interval ->
                interval.count()
                    == found.stream()
                        .filter(
                            timer ->
                                timer.deliverAtMs() >= interval.startMs()
                                    && timer.deliverAtMs() < interval.endMs())
                        .count());
  }

  @Test
  void eachTimerIsFoundOnceWhileItsBucketFires() {

    topic.listKeys().forEach(key -> topic.sendBodies(key, List.of(key)));
    long firstDueMs = scenario.kernel.getWallTimeMs() + 500;
    topic.sendTimers(listBodies(0, 400), firstDueMs, 2000);

    for (int round = 0; round < 10; round++) {
      scenario.runForMs(230);
      MessageQuery range = query.withTimeRange(firstDueMs, Long.MAX_VALUE);
      List<MessageDetails> found = readAllPages(messages.findMessages(range), 1000);
      assertThat(found).extracting(MessageDetails::messageId).hasSize(400).doesNotHaveDuplicates();
      assertThat(readAllPages(messages.findTimers(range), 1000))
          .extracting(MessageDetails::messageId)
          .isSubsetOf(
              found.stream()
                  .filter(message -> message.state() == MessageState.SCHEDULED)
                  .map(MessageDetails::messageId)
                  .toList());
    }
  }

  private List<MessageDetails> readAllPages(MessageSearch search, int pageSize) {
    List<MessageDetails> found = new ArrayList<>();
    List<MessageDetails> page;
    do {
      page = scenario.awaitResult(search.readPageAsync(pageSize));
      found.addAll(page);
    } while (page.size() == pageSize);
    return found;
  }

  private static String getBody(MessageDetails message) {
    return new String(message.body(), UTF_8);
  }
}
