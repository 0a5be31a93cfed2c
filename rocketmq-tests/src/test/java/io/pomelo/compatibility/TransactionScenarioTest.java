package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.SendResult;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class TransactionScenarioTest extends Scenario {
  private final List<MessageExt> checkedMessages = new CopyOnWriteArrayList<>();

  @Test
  void onlyCommittedMessagesAreDelivered() throws Exception {
    createTopic(1);
    TransactionMQProducer producer = startTransactionProducer();
    producer.sendMessageInTransaction(
        createMessage("rolled back"), LocalTransactionState.ROLLBACK_MESSAGE);
    producer.sendMessageInTransaction(createMessage("UNKNOW"), LocalTransactionState.UNKNOW);
    SendResult committed =
        producer.sendMessageInTransaction(
            createMessage("committed"), LocalTransactionState.COMMIT_MESSAGE);

    MessageExt received = readTopic(topic, 1).getFirst();
    assertThat(getBody(received)).isEqualTo("committed");
    assertThat(received.getTransactionId()).isEqualTo(committed.getMsgId());
  }

  @Test
  void anotherMemberAnswersTheChecksOfAStoppedProducer() throws Exception {
    createTopic(1);
    TransactionMQProducer sender = startTransactionProducer();
    long startMs = System.currentTimeMillis();
    SendResult commit =
        sender.sendMessageInTransaction(
            createMessage("COMMIT_MESSAGE", "order", "订单"), LocalTransactionState.UNKNOW);
    sender.sendMessageInTransaction(
        createMessage("ROLLBACK_MESSAGE"), LocalTransactionState.UNKNOW);
    sender.shutdown();
    TransactionMQProducer successor = startTransactionProducer();
    for (int i = 0; i < TestCluster.getBrokerCount(); i++) {
      successor.sendMessageInTransaction(
          createMessage("ROLLBACK_MESSAGE"), LocalTransactionState.ROLLBACK_MESSAGE);
    }

    awaitAssertion(() -> assertThat(checkedMessages).isNotEmpty());
    assertThat(System.currentTimeMillis() - startMs).isGreaterThanOrEqualTo(6000);
    awaitBodies(checkedMessages, List.of("COMMIT_MESSAGE", "ROLLBACK_MESSAGE"));
    assertThat(checkedMessages)
        .anyMatch(
            message ->
                commit.getMsgId().equals(message.getTransactionId())
                    && topic.equals(message.getTopic())
                    && "订单".equals(message.getUserProperty("order")));
    assertThat(getBodies(readTopic(topic, 1))).containsExactly("COMMIT_MESSAGE");
  }

  @Test
  void sendResultAndCheckNameTheSameTransaction() throws Exception {
    createTopic(1);
    SendResult result =
        startTransactionProducer()
            .sendMessageInTransaction(
                createMessage("COMMIT_MESSAGE"), LocalTransactionState.UNKNOW);

    readTopic(topic, 1);

    assertThat(checkedMessages)
        .extracting(MessageExt::getTransactionId)
        .containsOnly(result.getTransactionId());
  }

  @Test
  void decisionReachesTheBrokerGroupOfTheKeyWithoutACheck() throws Exception {
    createTopic(1);
    TransactionMQProducer producer = startTransactionProducer();
    for (int i = 0; i < 16; i++) {
      // A check would answer UNKNOW, and leave the transaction open.
      producer.sendMessageInTransaction(
          createMessage("UNKNOW", SHARDING_KEY, i / 2), LocalTransactionState.COMMIT_MESSAGE);
    }

    readTopic(topic, 16);
  }

  @Test
  void shardingKeyOrdersTransactionsAndTheSendsBehindThem() throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "RocketMQ spreads them over all queues");
    DefaultMQProducer plainProducer = createTopic(4);
    TransactionMQProducer producer = startTransactionProducer();
    List<MessageExt> received = consumeOrderly();
    List<String> bodies = new ArrayList<>(createBodies(16));
    for (String body : bodies) {
      producer.sendMessageInTransaction(
          createMessage(body, SHARDING_KEY, "order-1"), LocalTransactionState.COMMIT_MESSAGE);
    }
    producer.sendMessageInTransaction(
        createMessage("COMMIT_MESSAGE", SHARDING_KEY, "order-1"), LocalTransactionState.UNKNOW);
    plainProducer.send(createMessage("paid", SHARDING_KEY, "order-1"));
    bodies.addAll(List.of("COMMIT_MESSAGE", "paid"));

    awaitBodies(received, bodies);
    assertThat(getBodies(received)).isEqualTo(bodies);
  }

  /** A send's argument is its local outcome. A check answers with the state that the body names. */
  private TransactionMQProducer startTransactionProducer() throws Exception {
    TransactionMQProducer producer = new TransactionMQProducer(group);
    producer.setTransactionListener(
        new TransactionListener() {
          @Override
          public LocalTransactionState executeLocalTransaction(Message message, Object outcome) {
            return (LocalTransactionState) outcome;
          }

          @Override
          public LocalTransactionState checkLocalTransaction(MessageExt message) {
            checkedMessages.add(message);
            return LocalTransactionState.valueOf(getBody(message));
          }
        });
    return startProducer(producer);
  }
}
