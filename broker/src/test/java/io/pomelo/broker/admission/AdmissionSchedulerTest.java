package io.pomelo.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.producer.LeaderTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionSchedulerTest {
  private static final int LARGE_BYTES = 200_000;

  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);
  private final Client heavy = new Client();
  private final Client light = new Client();

  /** Pipelines batches of one message. */
  private final class Client {
    final TestProducer producer = fixture.newProducer("");
    final List<Request> requests = new ArrayList<>();

    void startSends(int count, String prefix, int bodyBytes) {
      for (int i = 0; i < count; i++) {
        TestMessage message = TestMessage.of(orders, "k", prefix.repeat(bodyBytes));
        requests.add(
            fixture.sendRequest(
                producer.connection,
                FrameType.PRODUCE,
                producer.encodeBatch(0, requests.size() + 1, 0, message)));
      }
    }

    void startSendBefore(LeaderTime deadline) {
      ByteBuf batch = Unpooled.buffer();
      producer.encodeBatch(0, 1, 0, TestMessage.of(orders, "k", "limited")).encode(batch);
      requests.add(
          fixture.sendRequest(
              producer.connection,
              FrameType.PRODUCE_BEFORE,
              target -> {
                deadline.encode(target);
                target.writeBytes(batch);
              }));
    }

    List<ErrorCode> takeResults() {
      return requests.stream()
          .map(producer.connection::takeResponse)
          .flatMap(Optional::stream)
          .map(RecordingConnection.Frame::errorCode)
          .toList();
    }
  }

  @Test
  void lightClientOvertakesTheWaitingBatchesOfAHeavyOne() {
    heavy.startSends(12, "h", LARGE_BYTES);
    light.startSends(1, "l", 1);

    fixture.advanceMs(100);

    assertThat(heavy.takeResults()).hasSize(12).containsOnly(ErrorCode.NONE);
    assertThat(fixture.readBodies("orders").indexOf("l")).isEqualTo(1);
  }

  /** A failover of 150 ms leaves 4,400 such sends at 29,200 a second. */
  @Test
  void newLeaderWithTheDefaultMemoryProposesTheBacklogOfAFailoverAtOnce() {
    try (BrokerFixture node = new BrokerFixture(new BrokerOptions(4L << 30, 1L << 30))) {
      TopicMetadata topic = node.createTopic("orders", 1);
      node.setLeader(false);
      node.setLeader(true);
      TestProducer backlog = node.newProducer("");
      TestProducer late = node.newProducer("");
      TestMessage[] messages = new TestMessage[100];
      Arrays.fill(messages, TestMessage.of(topic, "k", "b".repeat(256)));

      for (int sequence = 1; sequence <= 44; sequence++) {
        node.sendRequest(
            backlog.connection, FrameType.PRODUCE, backlog.encodeBatch(0, sequence, 0, messages));
      }
      node.sendRequest(
          late.connection,
          FrameType.PRODUCE,
          late.encodeBatch(0, 1, 0, TestMessage.of(topic, "k", "late")));
      node.advanceMs(100);

      // It would have overtaken every batch that waited for admission.
      assertThat(node.readBodies("orders").indexOf("late")).isEqualTo(4400);
    }
  }

  @Test
  void batchIsRefusedIfItsDeadlinePassesWhileItWaits() {
    LeaderTime now = readLeaderClock();
    heavy.startSends(12, "h", LARGE_BYTES);
    light.startSendBefore(new LeaderTime(now.clockId(), now.nanos() + 1_000_000));

    fixture.advanceMs(100);

    assertThat(light.takeResults()).containsExactly(ErrorCode.OVERLOADED);
    assertThat(fixture.readBodies("orders")).hasSize(12).doesNotContain("limited");
  }

  @Test
  void deadlineHoldsOnlyInTheTermOfItsClock() {
    LeaderTime now = readLeaderClock();
    LeaderTime deadline = new LeaderTime(now.clockId(), now.nanos() + 1_000_000_000);
    heavy.startSendBefore(deadline);
    fixture.advanceMs(10);
    fixture.setLeader(false);
    fixture.setLeader(true);
    light.startSendBefore(deadline);
    fixture.advanceMs(10);

    assertThat(heavy.takeResults()).containsExactly(ErrorCode.NONE);
    assertThat(light.takeResults()).containsExactly(ErrorCode.OVERLOADED);
  }

  private LeaderTime readLeaderClock() {
    return fixture
        .executeRequest(new RecordingConnection(), FrameType.READ_CLOCK, Encodable.EMPTY)
        .decodeBody(LeaderTime::decode);
  }

  @Test
  void clientsShareAdmissionByCostAndNotByBatchCount() {
    heavy.startSends(6, "h", LARGE_BYTES);
    light.startSends(32, "l", LARGE_BYTES / 8);

    fixture.advanceMs(100);

    // One large batch was admitted on arrival. The small ones catch up, then alternate 8 to 1.
    List<String> bodies = fixture.readBodies("orders");
    assertThat(bodies).hasSize(38);
    assertThat(bodies.subList(36, 38)).allMatch(body -> body.startsWith("h"));
    assertThat(bodies.get(35)).startsWith("l");
    assertThat(bodies.subList(1, 33)).anyMatch(body -> body.startsWith("h"));
  }

  @Test
  void backlogOfTheFollowersStopsHeavyClientsOnly() {
    blockHeavyClient();
    light.startSends(1, "l", 1);
    fixture.advanceMs(10);

    assertThat(light.takeResults()).containsExactly(ErrorCode.NONE);
    assertThat(heavy.takeResults()).isEmpty();

    fixture.log.setFollowerBacklogDelayMs(0);
    fixture.advanceMs(50);
    assertThat(heavy.takeResults()).hasSize(5).containsOnly(ErrorCode.NONE);
  }

  @Test
  void sendsThatHaveWaitedForAHandoverExceedTheWindowsForASecond() {
    blockHeavyClient();

    fixture
        .getBroker()
        .getQueues()
        .getMoves()
        .applyDecision(
            new ShardMove(99, 1, 1, 0, ShardMove.State.COPYING, List.of(), /* isGather= */ false));
    fixture.advanceMs(10);
    assertThat(heavy.takeResults()).hasSize(5).containsOnly(ErrorCode.NONE);

    fixture.advanceMs(1000);
    heavy.startSends(5, "h", LARGE_BYTES);
    fixture.advanceMs(10);
    assertThat(heavy.takeResults()).hasSizeLessThan(5);
  }

  @Test
  void lightClientKeepsPassingWhileTheHeavyOnesAreStalled() {
    blockHeavyClient();

    for (int i = 0; i < 40; i++) {
      light.startSends(1, "l", 8000);
      fixture.advanceMs(20);
      assertThat(light.takeResults()).as("send %d", i).containsExactly(ErrorCode.NONE);
    }
    assertThat(heavy.takeResults()).isEmpty();
  }

  @Test
  void largeBatchesOfNewClientsDoNotTakeTheReserveOfALightOne() {
    List<Client> newClients = List.of(new Client(), new Client(), new Client());
    blockHeavyClient();
    newClients.forEach(client -> client.startSends(1, "n", LARGE_BYTES));
    fixture.advanceMs(10);

    light.startSends(1, "l", 1);
    fixture.advanceMs(1);

    assertThat(light.takeResults()).containsExactly(ErrorCode.NONE);
  }

  @Test
  void otherRequestsOfAConnectionOvertakeItsWaitingBatches() {
    blockHeavyClient();

    assertThat(heavy.producer.commit(1)).isEqualTo(ErrorCode.TRANSACTION_NOT_FOUND);
    assertThat(heavy.takeResults()).isEmpty();
  }

  @Test
  void batchesThatWaitTooLongAreRefusedAndNotStored() {
    blockHeavyClient();

    fixture.advanceMs(1100);
    fixture.log.setFollowerBacklogDelayMs(0);
    fixture.advanceMs(50);

    assertThat(heavy.takeResults()).hasSize(5).containsOnly(ErrorCode.OVERLOADED);
    assertThat(fixture.readBodies("orders")).hasSize(3);
  }

  @Test
  void heavyClientCannotUseUpTheMemoryForWaiting() {
    blockHeavyClient();

    heavy.startSends(40, "h", LARGE_BYTES);
    light.startSends(1, "l", 1000);
    fixture.advanceMs(10);

    assertThat(heavy.takeResults()).hasSize(34).containsOnly(ErrorCode.OVERLOADED);
    assertThat(light.takeResults()).containsExactly(ErrorCode.NONE);
  }

  @Test
  void lossOfLeadershipRedirectsTheWaitingBatches() {
    blockHeavyClient();

    fixture.setLeader(false);

    assertThat(heavy.takeResults()).hasSize(5).containsOnly(ErrorCode.NOT_LEADER);
  }

  @Test
  void closedConnectionLeavesNoWaitingBatch() {
    blockHeavyClient();

    fixture.closeConnection(heavy.producer.connection);
    fixture.log.setFollowerBacklogDelayMs(0);
    fixture.advanceMs(50);

    assertThat(fixture.readBodies("orders")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void largeBatchOfLightClientOvertakesHeavyClient(int excessBatchCount) {
    blockHeavyClient();
    heavy.startSends(excessBatchCount, "h", LARGE_BYTES);
    light.startSends(1, "l", 2 << 20);
    Client small = new Client();
    small.startSends(1, "s", 1);
    fixture.log.setFollowerBacklogDelayMs(0);
    fixture.advanceMs(200);

    assertThat(light.takeResults()).as("large send").containsExactly(ErrorCode.NONE);
    assertThat(small.takeResults()).containsExactly(ErrorCode.NONE);
    assertThat(
            fixture.readBodies("orders").stream().map(body -> body.charAt(0)).toList().indexOf('l'))
        .as("index of the large send")
        .isLessThan(6);
  }

  @Test
  void onlyClientOfAnIdleGroupOvertakesTheClientsThatOverloadIt() {
    for (int index = 0; index < 40; index++) {
      light.startSends(1, "i", 8000);
      fixture.advanceMs(20);
    }
    List<Client> newClients = List.of(heavy, new Client(), new Client(), new Client());

    newClients.forEach(client -> client.startSends(2, "h", LARGE_BYTES));
    light.startSends(1, "l", 1);
    fixture.advanceMs(100);

    assertThat(fixture.readBodies("orders").indexOf("l"))
        .as("index of the light send")
        .isEqualTo(41);
  }

  /** Leaves five batches waiting behind three that the followers do not deliver. */
  private void blockHeavyClient() {
    fixture.log.setFollowerBacklogDelayMs(5000);
    fixture.advanceMs(10);
    heavy.startSends(8, "h", LARGE_BYTES);
    fixture.advanceMs(10);
    assertThat(heavy.takeResults()).hasSize(3).containsOnly(ErrorCode.NONE);
  }
}
