package io.pomelo.client;

import static io.pomelo.client.FakeCluster.createMessage;
import static io.pomelo.client.FakeCluster.findKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.FakeGroup.StoredRecord;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.record.MessageRecord;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransactionTest {
  private static final String KEY = findKey(0, 0);

  private final FakeCluster cluster = new FakeCluster();
  private final FakeGroup group = cluster.groups.get(0);
  private final TransactionProducer producer =
      cluster.client.newTransactionProducer("checkout", check -> TransactionState.UNKNOWN);

  @Test
  void preparesSeveralMessagesAsConsecutiveRecords() {
    Transaction transaction =
        cluster.awaitResult(
            producer.prepareAsync(
                createMessage(KEY, "created"),
                Message.builder("timeouts").key(KEY).delay(Duration.ofMinutes(30)).build()));

    StoredRecord timer = group.records.get(1);
    assertThat(group.records)
        .extracting(StoredRecord::flags)
        .containsExactly(
            MessageRecord.FLAG_TRANSACTIONAL | MessageRecord.FLAG_TRANSACTION_CONTINUES,
            MessageRecord.FLAG_TRANSACTIONAL);
    assertThat(transaction.getId()).isEqualTo("1f2e3d4c-0-" + group.records.get(0).position());
    assertThat(transaction.getSendResults().get(1).getTimerHandle().orElseThrow())
        .startsWith("1f2e3d4c-0-" + timer.position() + "-" + timer.deliverAtMs() + "-");
  }

  @Test
  void refusesMessagesOfDifferentGroups() {
    for (String cacheState : List.of("empty", "loaded")) {
      CompletableFuture<Transaction> prepare =
          producer.prepareAsync(
              createMessage(KEY, "first"), createMessage(findKey(1, 0), "second"));

      assertThat(
              cluster.awaitFailure(
                  prepare, CrossGroupTransactionException.class, ErrorCode.INVALID_ARGUMENT))
          .as(cacheState)
          .hasMessageContainingAll("group 0", "group 1");
    }
    assertThat(cluster.listRequests(FrameType.PRODUCE)).isEmpty();
  }

  @Test
  void keylessMessagesFollowTheirTransaction() {
    cluster.createTopic("single-group", 0);
    for (int i = 0; i < 10; i++) {
      cluster.awaitResult(
          producer.prepareAsync(createMessage("", "keyless"), createMessage(KEY, "keyed")));
      cluster.awaitResult(
          producer.prepareAsync(
              createMessage("", "keyless"), Message.builder("single-group").build()));
    }

    assertThat(group.records).hasSize(40);
  }

  @Test
  void plainSendWaitsForEarlierTransactionThatNeedsMetadata() {
    cluster.runtime.advanceMs(100);
    cluster.createTopic("new", 0, 1);
    CompletableFuture<Transaction> prepare =
        producer.prepareAsync(
            createMessage(KEY, "created"), Message.builder("new").key(KEY).body("timer").build());

    cluster.awaitResult(producer.sendAsync(createMessage(KEY, "paid")));

    assertThat(prepare).isCompleted();
    assertThat(group.listBodies()).containsExactly("created", "timer", "paid");
  }

  @Test
  void failurePropagatesThroughAllKeysOfTransaction() {
    String otherKey = findKey(0, 1);
    group.electLeader(FakeCluster.NO_LEADER);
    CompletableFuture<SendResult> first = producer.sendAsync(createMessage(KEY, "first"));
    cluster.runtime.advanceMs(5000);
    CompletableFuture<Transaction> prepare =
        producer.prepareAsync(createMessage(KEY, "second"), createMessage(otherKey, "second"));
    CompletableFuture<SendResult> last = producer.sendAsync(createMessage(otherKey, "third"));

    cluster.awaitRefusal(first, ErrorCode.NOT_LEADER);
    cluster.awaitRefusal(prepare, ErrorCode.PREDECESSOR_REJECTED);
    cluster.awaitRefusal(last, ErrorCode.PREDECESSOR_REJECTED);
  }

  @Test
  void rejectedTransactionDoesNotShiftLaterResults() {
    group.rejectionFilter = stored -> stored.body().equals("rejected");
    CompletableFuture<Transaction> prepare =
        producer.prepareAsync(createMessage(KEY, "rejected"), createMessage(KEY, "rejected"));
    CompletableFuture<SendResult> accepted =
        producer.sendAsync(createMessage(findKey(0, 1), "accepted"));
    CompletableFuture<SendResult> rejected =
        producer.sendAsync(createMessage(findKey(0, 2), "rejected"));

    cluster.awaitRefusal(prepare, ErrorCode.KEY_BACKLOG_FULL);
    cluster.awaitRefusal(rejected, ErrorCode.KEY_BACKLOG_FULL);
    assertThat(cluster.awaitResult(accepted).getMessageId())
        .endsWith("-" + group.records.get(0).position());
  }

  @Test
  void refusesTransactionsOutsideTheLimits() {
    Message large = Message.builder("orders").body(new byte[3 << 20]).build();

    cluster.awaitRefusal(producer.prepareAsync(), ErrorCode.INVALID_ARGUMENT);
    assertThat(
            cluster.awaitRefusal(
                producer.prepareAsync(large, large, large), ErrorCode.LIMIT_EXCEEDED))
        .hasMessageContaining("limit of 8388608 bytes");
    assertThat(
            cluster.awaitRefusal(
                producer.prepareAsync(Collections.nCopies(1025, createMessage(KEY, ""))),
                ErrorCode.LIMIT_EXCEEDED))
        .hasMessageContaining("1025 messages");
  }

  @Test
  void batchesAndRetriesDecisions() {
    List<Transaction> transactions =
        IntStream.range(0, 20).mapToObj(i -> prepareTransaction()).toList();
    cluster.scriptOnce(FrameType.DECIDE_TRANSACTIONS, FakeCluster.applyAndLoseLeadership());

    transactions.stream().map(Transaction::commitAsync).toList().forEach(cluster::awaitResult);

    assertThat(group.decisions.values()).hasSize(20).containsOnly(true);
    assertThat(cluster.listRequests(FrameType.DECIDE_TRANSACTIONS)).hasSize(2);
  }

  @Test
  void firstDecisionIsFinal() {
    Transaction transaction = prepareTransaction();

    cluster.awaitResult(transaction.rollbackAsync());
    cluster.awaitResult(transaction.rollbackAsync());
    assertThat(
            cluster.awaitFailure(
                transaction.commitAsync(),
                TransactionConflictException.class,
                ErrorCode.TRANSACTION_CONFLICT))
        .hasMessage("transaction " + transaction.getId() + " was already rolled back");
  }

  @Test
  void decisionThatTimedOutCanBeRepeated() {
    Transaction transaction = prepareTransaction();
    group.electLeader(FakeCluster.NO_LEADER);
    assertThat(
            cluster.awaitFailure(
                transaction.commitAsync(), PomeloException.class, ErrorCode.TIMEOUT))
        .hasMessageContaining("group 0 has no reachable leader");

    group.electLeader(2);
    CompletableFuture<Void> commit = transaction.commitAsync();
    cluster.awaitResult(cluster.client.closeAsync());

    assertThat(commit).isCompleted();
  }

  private Transaction prepareTransaction() {
    return cluster.awaitResult(producer.prepareAsync(createMessage(KEY, "created")));
  }
}
