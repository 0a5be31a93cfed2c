package io.pomelo.broker.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.transaction.GrantCheckCreditsRequest;
import io.pomelo.protocol.transaction.ListTransactionsRequest;
import io.pomelo.protocol.transaction.TransactionDescription;
import io.pomelo.protocol.transaction.TransactionList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionCheckerTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);
  private final TestProducer producer = fixture.newProducer("checkout");
  private final RecordingConnection member = new RecordingConnection();

  @Test
  void firstCheckComesAfterThreeSecondsAndWritesNothing() {
    long preparedAtMs = fixture.clock.getWallTimeMs();
    long position = prepareOrder("order-1");
    producer.commit(prepareOrder("order-2"));
    grantCredits("checkout", 10);
    long endPosition = fixture.log.getEndPosition();

    fixture.advanceMs(2990);
    assertThat(takeChecks()).isEmpty();
    fixture.advanceMs(10);
    assertThat(takeChecks())
        .containsExactly(
            new TransactionDescription(
                position, "checkout", "orders", "order-1", 1, preparedAtMs, 1, 0));
    fixture.advanceMs(7000);
    assertThat(takeChecks())
        .extracting(TransactionDescription::checkCount)
        .containsExactly(2, 3, 4);
    assertThat(fixture.log.getEndPosition()).isEqualTo(endPosition);
  }

  @Test
  void transactionOpenForFifteenMinutesIsAHealthIssue() {
    long position = prepareOrder("order-1");
    assertThat(fixture.getBroker().listHealthIssues()).isEmpty();

    fixture.clock.advanceMs(15 * 60_000);
    assertThat(fixture.getBroker().listHealthIssues())
        .extracting(HealthIssue::cause)
        .containsExactly(HealthCause.TRANSACTION_UNRESOLVED);

    producer.commit(position);
    assertThat(fixture.getBroker().listHealthIssues()).isEmpty();
  }

  @Test
  void closedConnectionHasItsOwnTransactionsCheckedAtOnce() {
    prepareOrder("orphaned");
    fixture.newProducer("checkout").prepare(TestMessage.of(orders, "running", "body"));
    grantCredits("checkout", 10);

    fixture.closeConnection(producer.connection);

    assertThat(takeChecks()).extracting(TransactionDescription::key).containsExactly("orphaned");
  }

  @Test
  void returningProducerGroupIsCheckedUnderItsCreditsAfterAnyOutage() {
    IntStream.range(0, 700).forEach(i -> prepareOrder("order-" + i));
    grantCredits("other-group", 1000);
    fixture.clock.advanceMs(Duration.ofDays(30).toMillis());
    fixture.advanceMs(100);
    fixture.publishCheckpoint();
    fixture.restart();
    assertThat(takeChecks()).isEmpty();

    grantCredits("checkout", 300);
    assertThat(takeChecks()).hasSize(300);
    grantCredits("checkout", 1000);
    List<TransactionDescription> remaining = takeChecks();
    assertThat(remaining).hasSize(400);
    producer.commit(remaining.getLast().position());
    assertThat(fixture.readBodies("orders")).containsExactly("order-699");
  }

  /** The connection of a machine that has lost power stays open. */
  @Test
  void memberThatStoppedGrantingIsSkippedWhileAnotherGrants() {
    RecordingConnection silentMember = new RecordingConnection();
    fixture.executeRequest(
        silentMember, FrameType.GRANT_CHECK_CREDITS, new GrantCheckCreditsRequest("checkout", 10));
    prepareOrder("order-1");
    fixture.advanceMs(2500);
    grantCredits("checkout", 10);

    fixture.advanceMs(500);

    assertThat(takeChecks()).hasSize(1);
    assertThat(silentMember.takePushes(FrameType.CHECK_TRANSACTIONS)).isEmpty();
  }

  @Test
  void unreadableRecordIsCheckedWithItsKeyAfterItsRepair() {
    long position = prepareOrder("order-1");
    fixture.storage.setDamaged(true);
    grantCredits("checkout", 1);
    fixture.advanceMs(3000);
    assertThat(takeChecks()).isEmpty();

    fixture.storage.setDamaged(false);
    grantCredits("checkout", 1);
    fixture.advanceMs(1000);

    assertThat(takeChecks())
        .singleElement()
        .returns(position, TransactionDescription::position)
        .returns("order-1", TransactionDescription::key);
  }

  @Test
  void listingMarksAnUnreadableKey() {
    long position = prepareOrder("order-1");
    fixture.storage.setDamaged(true);

    TransactionList page =
        fixture
            .executeRequest(member, FrameType.LIST_TRANSACTIONS, new ListTransactionsRequest(-1))
            .decodeBody(TransactionList::decode);

    assertThat(page.transactions()).map(TransactionDescription::position).containsExactly(position);
    assertThat(page.unreadablePositions()).containsExactly(position);
  }

  @Test
  void listingContinuesAfterItsCursorIsDecided() {
    List<Long> expected =
        IntStream.range(0, 600).mapToObj(i -> prepareOrder("order-" + i)).toList();
    List<Long> listed = new ArrayList<>();
    List<TransactionDescription> page;
    do {
      page =
          fixture
              .executeRequest(
                  member,
                  FrameType.LIST_TRANSACTIONS,
                  new ListTransactionsRequest(listed.isEmpty() ? -1 : listed.getLast()))
              .decodeBody(TransactionList::decode)
              .transactions();
      page.forEach(transaction -> listed.add(transaction.position()));
      producer.commit(listed.getLast());
    } while (!page.isEmpty());

    assertThat(listed).isEqualTo(expected);
  }

  @Test
  void checkGoesOnlyToAMemberThatMaySendToItsTopic() {
    member.setPrincipal(
        new Principal("payroll", List.of(new Permission(Privilege.PRODUCE, "payroll"))));
    producer.prepare(TestMessage.of(fixture.createTopic("payroll", 1), "salary", ""));
    prepareOrder("order-1");
    grantCredits("checkout", 100);
    fixture.advanceMs(3100);
    assertThat(takeChecks()).extracting(TransactionDescription::key).containsExactly("salary");

    RecordingConnection permitted = new RecordingConnection();
    fixture.executeRequest(
        permitted, FrameType.GRANT_CHECK_CREDITS, new GrantCheckCreditsRequest("checkout", 100));
    grantCredits("checkout", 100);
    fixture.advanceMs(1100);

    assertThat(takeChecks()).noneMatch(check -> check.topic().equals("orders"));
    assertThat(permitted.takePushes(FrameType.CHECK_TRANSACTIONS))
        .flatExtracting(frame -> frame.decodeBody(TransactionList::decode).transactions())
        .anyMatch(check -> check.topic().equals("orders"));
  }

  /** A member may be unable to answer, such as a node whose gRPC producers have no checker. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void repeatedChecksOfEachTransactionReachEveryMember(int memberCount) {
    List<RecordingConnection> members =
        Stream.generate(RecordingConnection::new).limit(memberCount).toList();
    // The transactions become due one by one, always in the same order.
    for (int index = 0; index < memberCount; index++) {
      prepareOrder("order-" + index);
      fixture.advanceMs(100);
    }
    for (RecordingConnection connection : members) {
      fixture.executeRequest(
          connection, FrameType.GRANT_CHECK_CREDITS, new GrantCheckCreditsRequest("checkout", 100));
    }

    // This covers four checks.
    fixture.advanceMs(11_000);

    for (RecordingConnection connection : members) {
      assertThat(connection.takePushes(FrameType.CHECK_TRANSACTIONS))
          .flatExtracting(frame -> frame.decodeBody(TransactionList::decode).transactions())
          .extracting(TransactionDescription::key)
          .containsAll(
              IntStream.range(0, memberCount).mapToObj(index -> "order-" + index).toList());
    }
  }

  private long prepareOrder(String key) {
    return producer.prepare(TestMessage.of(orders, key, key));
  }

  private void grantCredits(String producerGroup, int credits) {
    assertThat(
            fixture
                .executeRequest(
                    member,
                    FrameType.GRANT_CHECK_CREDITS,
                    new GrantCheckCreditsRequest(producerGroup, credits))
                .errorCode())
        .isEqualTo(ErrorCode.NONE);
  }

  private List<TransactionDescription> takeChecks() {
    return member.takePushes(FrameType.CHECK_TRANSACTIONS).stream()
        .flatMap(frame -> frame.decodeBody(TransactionList::decode).transactions().stream())
        .toList();
  }
}
