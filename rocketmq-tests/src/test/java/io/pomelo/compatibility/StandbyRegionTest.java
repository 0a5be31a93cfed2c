package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.pomelo.client.PomeloClient;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.server.admin.RegionFailover;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalRegions;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Stock clients that keep running while another region becomes the primary. */
@Isolated
class StandbyRegionTest extends Scenario {
  @TempDir private Path directory;

  private LocalRegions regions;
  private LocalCluster first;
  private LocalCluster second;
  private DefaultMQProducer producer;
  private final List<List<MessageExt>> messagesByConsumer = new ArrayList<>();

  @BeforeEach
  void startRegionsAndClients() throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "the scenario needs Pomelo");
    Path clusterDirectory = directory.resolve("cluster");
    addResource(() -> LocalCluster.stopCluster(clusterDirectory));
    first =
        LocalCluster.builder(clusterDirectory)
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
            .start();
    regions = new LocalRegions(clusterDirectory, /* detached= */ false);
    regions.addStandby(
        FreePorts.findBasePort(3 * ClusterLayout.PORTS_PER_NODE)
            - first.getConfigs().getFirst().clientAddress().port());
    second = regions.openSecondRegion();
    try (PomeloClient client = PomeloClient.builder().servers(first.getServers()).build()) {
      client.newAdminClient().createTopic(topic, 1, TopicSettings.NONE);
    }
    producer = startRegionProducer(new DefaultMQProducer(createName("producers")));
    messagesByConsumer.add(consumeConcurrently(connectConsumer(createBroadcastConsumer())));
    messagesByConsumer.add(
        consumeOrderly(
            connectConsumer(createPushConsumer(createName("orderly"))),
            new CopyOnWriteArrayList<>()));
    awaitAssertion(
        () -> {
          producer.send(createMessage("probe"));
          assertThat(messagesByConsumer).noneMatch(List::isEmpty);
        });
    regions.createAdmin().awaitCopies(TIMEOUT);
  }

  @Test
  void clientsFollowASwitchoverAndAnswerTheCheckOfAnOpenTransaction() throws Exception {
    AtomicReference<LocalTransactionState> decision =
        new AtomicReference<>(LocalTransactionState.UNKNOW);
    TransactionMQProducer checkout = new TransactionMQProducer(createName("checkout"));
    checkout.setTransactionListener(
        new TransactionListener() {
          @Override
          public LocalTransactionState executeLocalTransaction(Message message, Object argument) {
            return LocalTransactionState.UNKNOW;
          }

          @Override
          public LocalTransactionState checkLocalTransaction(MessageExt message) {
            return decision.get();
          }
        });
    startRegionProducer(checkout)
        .sendMessageInTransaction(createMessage("transactional", SHARDING_KEY, "order"), null);

    regions.createAdmin().switchOver(TIMEOUT);
    decision.set(LocalTransactionState.COMMIT_MESSAGE);

    for (List<MessageExt> messages : messagesByConsumer) {
      awaitBodies(messages, List.of("transactional"));
    }
    sendAndAwaitDelivery("after the switchover");
    first.killNodes(first.listNodeIds());
    sendAndAwaitDelivery("without the standby");
  }

  @Test
  void consumersThatAreAheadOfTheStandbySkipNothingAfterAFailover() throws Exception {
    second.killNodes(second.listNodeIds());
    sendAndAwaitDelivery("unshipped");
    first.killNodes(first.listNodeIds());
    second.restartNodes(second.listNodeIds());

    failOver();

    sendAndAwaitDelivery("after the failover");
  }

  /** A default client makes one query in 30 s, to one name server. */
  @Test
  @ExpectedFailure(
      bug = "standby-fenced-name-server-keeps-clients",
      message =
          "(?s)the query of a fenced name server.*Remoting(SendRequest|Connect|Timeout)Exception")
  void fencedNameServerAnswersWithTheNewPrimary() throws Exception {
    fenceFirstRegion();
    var client = producer.getDefaultMQProducerImpl().getMqClientFactory().getMQClientAPIImpl();
    client.updateNameServerAddressList(first.getConfigs().getFirst().rocketMqAddress().toString());

    assertThatNoException()
        .as("the query of a fenced name server")
        .isThrownBy(() -> client.getTopicRouteInfoFromNameServer(topic, 3000));
  }

  @Test
  void clientLeavesAFencedNameServer() throws Exception {
    fenceFirstRegion();
    DefaultMQProducer lateProducer = new DefaultMQProducer(createName("producers"));
    configureClient(lateProducer);
    // The client keeps this choice when its list grows.
    lateProducer.setNamesrvAddr(first.getConfigs().getFirst().rocketMqAddress().toString());
    lateProducer.start();
    addResource(lateProducer::shutdown);
    var client = lateProducer.getDefaultMQProducerImpl().getMqClientFactory().getMQClientAPIImpl();
    ThrowingCallable routeQuery = () -> client.getTopicRouteInfoFromNameServer(topic, 10_000);
    var _ = catchThrowable(routeQuery);

    client.updateNameServerAddressList(getNameServers());

    assertThat(IntStream.range(0, 4).anyMatch(_ -> catchThrowable(routeQuery) == null))
        .as("a route query succeeded")
        .isTrue();
  }

  private void fenceFirstRegion() throws Exception {
    first.killNodes(first.listNodeIds());
    failOver();
    first.restartNodes(first.listNodeIds());
    awaitAssertion(
        () ->
            assertThat(regions.createAdmin().fetchView().reports().values())
                .filteredOn(report -> report.isFenced())
                .hasSize(3));
  }

  private void failOver() throws Exception {
    AtomicReference<RegionFailover> failover = new AtomicReference<>();
    awaitAssertion(
        () -> failover.set(RegionFailover.prepareFailover(regions.createAdmin().fetchView())));
    failover.get().failOver(TIMEOUT);
  }

  private String getNameServers() {
    return Stream.of(first, second)
        .flatMap(region -> region.getConfigs().stream())
        .map(config -> config.rocketMqAddress().toString())
        .collect(Collectors.joining(";"));
  }

  private DefaultMQPushConsumer connectConsumer(DefaultMQPushConsumer consumer) {
    consumer.setNamesrvAddr(getNameServers());
    return consumer;
  }

  private <T extends DefaultMQProducer> T startRegionProducer(T newProducer) throws Exception {
    configureClient(newProducer);
    newProducer.setNamesrvAddr(getNameServers());
    newProducer.start();
    addResource(newProducer::shutdown);
    return newProducer;
  }

  private void sendAndAwaitDelivery(String prefix) {
    List<String> bodies = createBodies(5).stream().map(body -> prefix + " " + body).toList();
    for (String body : bodies) {
      awaitAssertion(() -> producer.send(createMessage(body)));
    }
    for (List<MessageExt> messages : messagesByConsumer) {
      awaitBodies(messages, bodies);
    }
  }
}
