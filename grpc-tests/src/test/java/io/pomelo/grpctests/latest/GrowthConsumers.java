package io.pomelo.grpctests.latest;

import static io.pomelo.grpctests.latest.GrowthProducers.TOPICS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.PomeloClient;
import io.pomelo.grpctests.StockClients;
import io.pomelo.grpctests.latest.GrowthHistory.Anomaly;
import io.pomelo.grpctests.latest.GrowthHistory.Call;
import io.pomelo.grpctests.latest.GrowthHistory.Expectation;
import io.pomelo.grpctests.latest.GrowthHistory.Send;
import io.pomelo.peers.rocketmq.RocketMqAdmin;
import io.pomelo.peers.rocketmq.RocketMqClients;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.rocketmq.client.apis.ClientServiceProvider;
import org.apache.rocketmq.client.apis.consumer.ConsumeResult;
import org.apache.rocketmq.client.apis.consumer.FilterExpression;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.ConsumeOrderlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.consumer.listener.MessageListenerOrderly;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.MessageExt;

/** Consumer groups of the three protocols, whose handlers record their calls. */
final class GrowthConsumers implements AutoCloseable {
  static final String NATIVE = "native";
  static final String READER = "reader";

  /** Some of its keys fail for 3 s, and some calls take 1.5 s. */
  static final String FAILING = "failing";

  static final String RESET = "reset";

  /** Retries through its retry topic, and dead-letters some messages. */
  static final String UNORDERED = "unordered";

  static final String REMOTING = "remoting";

  /** Retries through its retry topic. */
  static final String CONCURRENT = "concurrent";

  static final String GRPC = "grpc";
  static final List<String> GROUPS =
      List.of(NATIVE, READER, FAILING, RESET, UNORDERED, REMOTING, CONCURRENT, GRPC);

  private final ClientAddresses addresses;
  private final GrowthHistory history;
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final Map<String, Long> firstFailureTimesMs = new ConcurrentHashMap<>();
  private volatile boolean acceptsDeadLetters;

  GrowthConsumers(ClientAddresses addresses, GrowthHistory history) {
    this.addresses = addresses;
    this.history = history;
  }

  void startGroups() throws Exception {
    try (RocketMqAdmin admin = new RocketMqAdmin(addresses.rocketMqAddresses())) {
      StockClients.awaitAssertion(
          () -> assertThatNoException().isThrownBy(() -> admin.createGroup(GRPC, true, 16)));
    }
    for (int member = 0; member < 2; member++) {
      startNativeMember(NATIVE, client -> client.newConsumer(NATIVE).topics(TOPICS), _ -> true);
      startNativeMember(
          FAILING,
          client ->
              client
                  .newConsumer(FAILING)
                  .topics(TOPICS)
                  .retryBackoff(Duration.ofMillis(100), Duration.ofMillis(500)),
          this::handleSlowlyOrFail);
      startNativeMember(RESET, client -> client.newConsumer(RESET).topics(TOPICS), _ -> true);
      startRemotingMember(REMOTING);
      startGrpcMember();
    }
    startRemotingMember(CONCURRENT);
    startNativeMember(READER, client -> client.newReader().topics(TOPICS), _ -> true);
    startNativeMember(
        UNORDERED,
        client -> client.newConsumer(UNORDERED).topics(TOPICS).unordered().deadLetterAfter(3),
        send ->
            (acceptsDeadLetters || !isDeadLetter(send))
                && (send.sequence % 41 != 0 || !isWithinFailurePeriod(UNORDERED, send, 50)));
  }

  static boolean isDeadLetter(Send send) {
    return send.sequence % 97 == 0;
  }

  void acceptDeadLetters() {
    acceptsDeadLetters = true;
  }

  /** Records the calls under {@code group}, and fails those that {@code handler} rejects. */
  void startNativeMember(
      String group, Function<PomeloClient, ConsumerBuilder> builder, Predicate<Send> handler) {
    PomeloClient client = PomeloClient.builder().servers(addresses.servers()).build();
    String member = addMember(client::close);
    var _ =
        builder
            .apply(client)
            .start(
                message -> {
                  Send send = history.getSend(message.getBodyAsString());
                  checkId(group, send, send.nativeId, message.getMessageId());
                  if (!recordCall(group, member, send, message.getOffset(), handler)) {
                    throw new IllegalStateException("injected failure of " + send.getBody());
                  }
                })
            .getTermination()
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    history.addAnomaly(Anomaly.WRONG_ANSWER, group, "terminated: " + failure);
                  }
                });
  }

  @Override
  public void close() {
    closers.parallelStream().forEach(Runnable::run);
  }

  private void startRemotingMember(String group) throws Exception {
    DefaultMQPushConsumer consumer = new DefaultMQPushConsumer(group);
    GrowthProducers.configureRemotingClient(consumer, addresses);
    consumer.setPullTimeDelayMillsWhenException(200);
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    consumer.setConsumeThreadMin(8);
    for (String topic : TOPICS) {
      consumer.subscribe(topic, "*");
    }
    String member = addMember(consumer::shutdown);
    if (group.equals(REMOTING)) {
      consumer.registerMessageListener(
          (MessageListenerOrderly)
              (messages, _) -> {
                recordRemotingCall(group, member, messages.getFirst(), this::handleSlowly);
                return ConsumeOrderlyStatus.SUCCESS;
              });
    } else {
      consumer.registerMessageListener(
          (MessageListenerConcurrently)
              (messages, context) -> {
                context.setDelayLevelWhenNextConsume(1);
                return recordRemotingCall(
                        group,
                        member,
                        messages.getFirst(),
                        send -> send.sequence % 43 != 0 || !isWithinFailurePeriod(group, send, 50))
                    ? ConsumeConcurrentlyStatus.CONSUME_SUCCESS
                    : ConsumeConcurrentlyStatus.RECONSUME_LATER;
              });
    }
    consumer.start();
  }

  private boolean recordRemotingCall(
      String group, String member, MessageExt message, Predicate<Send> handler) {
    Send send = history.getSend(new String(message.getBody(), UTF_8));
    checkId(group, send, send.stockId, message.getMsgId());
    return recordCall(group, member, send, message.getQueueOffset(), handler);
  }

  private void startGrpcMember() throws Exception {
    String member = "member-" + closers.size();
    var consumer =
        ClientServiceProvider.loadService()
            .newPushConsumerBuilder()
            .setClientConfiguration(
                new StockClients(addresses.rocketMqAddresses()).configuration.build())
            .setConsumerGroup(GRPC)
            .setSubscriptionExpressions(
                TOPICS.stream()
                    .collect(Collectors.toMap(topic -> topic, _ -> FilterExpression.SUB_ALL)))
            .setMessageListener(
                message -> {
                  Send send = history.getSend(StockClients.getBody(message));
                  checkId(GRPC, send, send.stockId, message.getMessageId().toString());
                  recordCall(GRPC, member, send, -1, this::handleSlowly);
                  return ConsumeResult.SUCCESS;
                })
            .build();
    addMember(() -> RocketMqClients.closeWithTimeout(consumer));
  }

  private String addMember(Runnable closer) {
    closers.push(closer);
    return "member-" + (closers.size() - 1);
  }

  private boolean recordCall(
      String group, String member, Send send, long offset, Predicate<Send> handler) {
    if (send.expectation == Expectation.UNDECIDED) {
      history.addAnomaly(Anomaly.FORBIDDEN_DELIVERY, group, "undecided " + send.getBody());
    }
    long startMs = System.currentTimeMillis();
    boolean isSuccess = handler.test(send);
    history.addCall(
        group, new Call(send, member, offset, startMs, System.currentTimeMillis(), isSuccess));
    return isSuccess;
  }

  private void checkId(String group, Send send, String expectedId, String actualId) {
    if (expectedId != null && !send.isRepeated && !expectedId.equals(actualId)) {
      history.addAnomaly(
          Anomaly.CHANGED_ID,
          group,
          "%s was sent as %s, and arrived as %s".formatted(send.getBody(), expectedId, actualId));
    }
  }

  private boolean handleSlowly(Send send) {
    GrowthProducers.sleepMs(send.sequence % 211 == 0 ? 500 : 1);
    return true;
  }

  private boolean handleSlowlyOrFail(Send send) {
    GrowthProducers.sleepMs(send.sequence % 53 == 0 ? 1500 : 2);
    return send.sequence % 59 != 0 || !isWithinFailurePeriod(FAILING, send, 3000);
  }

  private boolean isWithinFailurePeriod(String group, Send send, long periodMs) {
    long nowMs = System.currentTimeMillis();
    return nowMs - firstFailureTimesMs.computeIfAbsent(group + send.getBody(), _ -> nowMs)
        < periodMs;
  }
}
