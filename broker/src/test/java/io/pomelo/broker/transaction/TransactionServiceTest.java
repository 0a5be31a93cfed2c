package io.pomelo.broker.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.record.MessageRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionServiceTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);
  private final TestProducer producer = fixture.newProducer("checkout");

  @Test
  void firstDecisionIsFinalAcrossRestarts() {
    long committed = producer.prepare(newMessage("a", "committed"));
    long rolledBack = producer.prepare(newMessage("b", "rolled back"));
    producer.prepare(newMessage("c", "open"));
    assertThat(fixture.readBodies("orders")).isEmpty();

    for (int round = 0; round < 3; round++) {
      assertThat(producer.commit(committed)).isEqualTo(ErrorCode.NONE);
      assertThat(producer.rollback(rolledBack)).isEqualTo(ErrorCode.NONE);
      assertThat(producer.rollback(committed)).isEqualTo(ErrorCode.TRANSACTION_CONFLICT);
      assertThat(producer.commit(rolledBack)).isEqualTo(ErrorCode.TRANSACTION_CONFLICT);
      assertThat(fixture.readBodies("orders")).containsExactly("committed");
      fixture.publishCheckpoint();
      fixture.restart();
    }
  }

  @Test
  void decisionForAnythingButATransactionChangesNothing() {
    long plain = producer.send(newMessage("a", "plain"));

    for (long position : new long[] {plain, -1, 0, Long.MAX_VALUE}) {
      assertThat(producer.commit(position)).isEqualTo(ErrorCode.TRANSACTION_NOT_FOUND);
    }
    assertThat(fixture.readBodies("orders")).containsExactly("plain");
  }

  @Test
  void onlyTheSameTopicAndKeyWaitBehindAHalfMessage() {
    TopicMetadata payments = fixture.createTopic("payments", 1);
    long transaction = producer.prepare(newMessage("a", "created"));
    producer.prepare(newMessage("", "keyless half"));
    producer.send(
        newMessage("a", "paid"),
        newMessage("b", "other key"),
        newMessage("", "keyless"),
        TestMessage.of(payments, "a", "other topic"));
    assertThat(fixture.readBodies("orders")).containsExactly("other key", "keyless");
    assertThat(fixture.readBodies("payments")).containsExactly("other topic");

    producer.commit(transaction);

    assertThat(fixture.readBodies("orders"))
        .containsExactly("other key", "keyless", "created", "paid");
  }

  @Test
  void delayedHalfMessageBlocksNothingAndFiresOnlyIfCommitted() {
    long dueMs = fixture.clock.getWallTimeMs() + 1000;
    long committed =
        producer.prepare(
            newMessage("a", "created"), newMessage("b", "timeout").withDeliverAtMs(dueMs));
    long late = producer.prepare(newMessage("c", "late").withDeliverAtMs(dueMs));
    producer.rollback(producer.prepare(newMessage("d", "never").withDeliverAtMs(dueMs)));
    producer.send(newMessage("b", "not blocked"));
    producer.commit(committed);
    fixture.advanceMs(999);
    assertThat(fixture.readBodies("orders")).containsExactly("not blocked", "created");

    fixture.advanceMs(500);
    producer.commit(late);
    fixture.advanceMs(500);

    assertThat(fixture.readBodies("orders"))
        .containsExactly("not blocked", "created", "timeout", "late");
  }

  @Test
  void commitOrderPositionsATransactionAtItsCommit() {
    TopicMetadata stock =
        fixture.createTopic(
            "stock",
            1,
            new TopicConfig(TopicConfig.DEFAULT.retentionMs(), TransactionOrder.COMMIT));
    long transaction = producer.prepare(TestMessage.of(stock, "sku", "transactional"));
    producer.send(TestMessage.of(stock, "sku", "plain"));
    producer.commit(transaction);

    assertThat(fixture.readBodies("stock")).containsExactly("plain", "transactional");
  }

  @Test
  void transactionIsRejectedWhole() {
    ProduceResponse response =
        producer.sendBatch(
            newMessage("a", "valid")
                .withFlags(
                    MessageRecord.FLAG_TRANSACTIONAL | MessageRecord.FLAG_TRANSACTION_CONTINUES),
            newMessage("a", "unknown queue")
                .withQueueId(7)
                .withFlags(MessageRecord.FLAG_TRANSACTIONAL));

    assertThat(response.rejections()).hasSize(2);
    assertThat(producer.commit(response.firstRecordPosition()))
        .isEqualTo(ErrorCode.TRANSACTION_NOT_FOUND);
  }

  @Test
  void fullBacklogRefusesItsKeyAloneAndIsReleasedInOrder() {
    long transaction = producer.prepare(newMessage("a", "0"));
    producer.send(
        IntStream.range(1, TransactionService.MAX_KEY_BACKLOG)
            .mapToObj(i -> newMessage("a", "" + i))
            .toArray(TestMessage[]::new));

    assertThat(producer.sendBatch(newMessage("a", "excess"), newMessage("b", "-1")).rejections())
        .extracting(ProduceResponse.Rejection::errorCode)
        .containsExactly(ErrorCode.KEY_BACKLOG_FULL);
    producer.commit(transaction);
    assertThat(fixture.readBodies("orders"))
        .isEqualTo(
            IntStream.range(-1, TransactionService.MAX_KEY_BACKLOG)
                .mapToObj(Integer::toString)
                .toList());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void randomHistoryDeliversCommittedMessagesInSendOrderPerKey(long seed) {
    Random random = new Random(seed);
    List<String> expectedBodies = new ArrayList<>();
    NavigableMap<Long, List<String>> openBodies = new TreeMap<>();
    for (int step = 0; step < 2000; step++) {
      int action = random.nextInt(100);
      if (action < 65) {
        List<TestMessage> messages = new ArrayList<>();
        for (int i = random.nextInt(3); i >= 0; i--) {
          String key = "" + random.nextInt(8);
          messages.add(newMessage(key, key + "/" + step + "/" + i));
        }
        List<String> bodies = messages.stream().map(TestMessage::body).toList();
        expectedBodies.addAll(bodies);
        if (action < 32) {
          openBodies.put(producer.prepare(messages.toArray(TestMessage[]::new)), bodies);
        } else {
          producer.send(messages.toArray(TestMessage[]::new));
        }
      } else if (action < 97 && !openBodies.isEmpty()) {
        long position = List.copyOf(openBodies.keySet()).get(random.nextInt(openBodies.size()));
        List<String> bodies = openBodies.remove(position);
        if (random.nextBoolean()) {
          producer.commit(position);
        } else {
          producer.rollback(position);
          expectedBodies.removeAll(bodies);
        }
      } else if (random.nextBoolean()) {
        fixture.publishCheckpoint();
      } else {
        fixture.restart();
      }
    }
    openBodies.keySet().forEach(producer::commit);

    assertThat(groupByKey(fixture.readBodies("orders"))).isEqualTo(groupByKey(expectedBodies));
    assertThat(fixture.getBroker().getTransactions().getUsedBytes()).isZero();
  }

  private static Map<Character, List<String>> groupByKey(List<String> bodies) {
    return bodies.stream().collect(Collectors.groupingBy(body -> body.charAt(0)));
  }

  private TestMessage newMessage(String key, String body) {
    return TestMessage.of(orders, key, body);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageThatJoinsABacklogAtItsCommitRetainsItsRecord(boolean restarts) {
    fixture.updateMetadata(
        fixture
            .getBroker()
            .getMetadata()
            .alterTopic("orders", new TopicConfig(1000, TransactionOrder.COMMIT)));
    long first = producer.prepare(newMessage("a", "first"));
    fixture.updateMetadata(
        fixture.getBroker().getMetadata().alterTopic("orders", TopicConfig.DEFAULT));
    long second = producer.prepare(newMessage("a", "second"));
    producer.commit(first);
    if (restarts) {
      fixture.publishCheckpoint();
      fixture.restart();
    }

    assertThat(fixture.getBroker().getRetainedPosition()).isLessThanOrEqualTo(first);
    fixture.publishCheckpoint();
    producer.commit(second);
    assertThat(fixture.readBodies("orders")).containsExactly("second", "first");
    assertThat(fixture.getBroker().getTransactions().getLowestHeldPosition())
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void deletedTopicDoesNotDisableTheTimeoutOfTheOthers() {
    TopicConfig config = TopicConfig.DEFAULT.withTransactionTimeoutMs(20_000);
    TopicMetadata carts = fixture.createTopic("carts", 1, config);
    TopicMetadata coupons = fixture.createTopic("coupons", 1, config);
    long timed =
        producer.prepare(TestMessage.of(carts, "a", "half"), TestMessage.of(coupons, "a", ""));
    long untimed = producer.prepare(newMessage("a", "order"), TestMessage.of(coupons, "b", ""));
    producer.send(TestMessage.of(carts, "a", "successor"));
    fixture.deleteTopic("coupons");

    fixture.advanceMs(19_000);
    assertThat(fixture.readBodies("carts")).isEmpty();
    fixture.advanceMs(2500);

    assertThat(fixture.readBodies("carts")).containsExactly("successor");
    assertThat(producer.commit(timed)).isEqualTo(ErrorCode.TRANSACTION_CONFLICT);
    assertThat(producer.commit(untimed)).isEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transactionWhoseTopicsAreAllDeletedReleasesItsMemoryAndLog(boolean restarts) {
    fixture.advanceMs(10_000);
    producer.prepare(newMessage("a", "half"));
    producer.send(newMessage("a", "successor"));
    fixture.deleteTopic("orders");
    if (restarts) {
      fixture.restart();
    }

    fixture.advanceMs(8000);

    assertThat(fixture.getBroker().getTransactions().getUsedBytes()).isZero();
    assertThat(fixture.getBroker().getRetainedPosition()).isEqualTo(Long.MAX_VALUE);
  }
}
