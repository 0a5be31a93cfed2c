package io.pomelo.client;

import static io.pomelo.client.FakeCluster.createMessage;
import static io.pomelo.client.FakeCluster.findKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A key of "orders" moves from group 0 to group 1, which has all of "payments". A transaction of
 * both topics then waits for an unanswered send to group 0.
 */
class MovedTransactionTest {
  private static final String KEY = findKey(0, 0);

  private final FakeCluster cluster = new FakeCluster();
  private final FakeGroup newGroup = cluster.groups.get(1);
  private final TransactionProducer producer =
      cluster.client.newTransactionProducer("checkout", check -> TransactionState.UNKNOWN);

  /** The handling of the PRODUCE requests that have arrived since the move began. */
  private final Queue<Runnable> heldRequests = new ArrayDeque<>();

  @BeforeEach
  void moveKeyWithSendInFlight() {
    cluster.createTopic("payments", 1);
    cluster.awaitResult(producer.sendAsync(createPayment("opens a session")));
    cluster.awaitResult(producer.sendAsync(createMessage(KEY, "opens a session")));
    newGroup.records.clear();
    cluster.scriptOnce(
        FrameType.PRODUCE,
        (request, body, handler) -> {
          var response = handler.get();
          heldRequests.add(() -> request.sendResponse(response));
        });
    var unused = producer.sendAsync(createMessage(KEY, "in flight"));
    cluster.runtime.runTasks();

    TopicMetadata topic = cluster.controllerMetadata.getTopic("orders");
    QueueRange sealed = topic.queueRanges().get(0);
    cluster.controllerMetadata =
        cluster.controllerMetadata.changeLayouts(
            List.of(
                topic.createLayoutChange(
                    cluster.controllerMetadata.getVersion() + 1,
                    List.of(sealed),
                    List.of(new QueueRange(1, 100, 4, sealed.hashRange())))));
    cluster.awaitResult(cluster.client.newAdminClient().describeClusterAsync());
  }

  @Test
  void laterSendOfTheUnmovedTopicFollowsTheTransaction() {
    var unused = prepareTransaction();
    CompletableFuture<SendResult> laterSend = producer.sendAsync(createPayment("later"));
    cluster.runtime.advanceMs(10);
    heldRequests.remove().run();

    cluster.awaitResult(laterSend);
    assertThat(newGroup.listBodies()).containsExactly("order", "payment", "later");
  }

  @Test
  void transactionFailsWithEarlierSendOfTheUnmovedTopic() {
    newGroup.rejectionFilter = stored -> stored.body().equals("earlier");
    CompletableFuture<SendResult> earlierSend = producer.sendAsync(createPayment("earlier"));
    CompletableFuture<Transaction> transaction = prepareTransaction();
    cluster.awaitRefusal(earlierSend, ErrorCode.KEY_BACKLOG_FULL);
    heldRequests.remove().run();

    cluster.awaitRefusal(transaction, ErrorCode.PREDECESSOR_REJECTED);
    assertThat(newGroup.records).isEmpty();
  }

  private CompletableFuture<Transaction> prepareTransaction() {
    return producer.prepareAsync(createMessage(KEY, "order"), createPayment("payment"));
  }

  private static Message createPayment(String body) {
    return Message.builder("payments").key(KEY).body(body).build();
  }
}
