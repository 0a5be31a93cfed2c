package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.Message;
import apache.rocketmq.v2.TelemetryCommand;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.PomeloDriver;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.generator.RunOptions;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.workload.WorkloadFiles;
import io.pomelo.grpctests.GrpcTarget;
import io.pomelo.grpctests.StockClients;
import io.pomelo.peers.rocketmq.GrpcDriver;
import io.pomelo.peers.rocketmq.RocketMqDriver;
import io.pomelo.peers.rocketmq.RocketMqOptions;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.rocketmq.client.apis.consumer.SimpleConsumer;
import org.apache.rocketmq.client.apis.message.MessageView;
import org.apache.rocketmq.client.apis.producer.Producer;
import org.apache.rocketmq.client.java.message.MessageViewImpl;
import org.apache.rocketmq.shaded.io.grpc.stub.StreamObserver;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
@Tag("latency")
class GrpcFailoverTest extends RawConsumerScenario {
  private static final int MESSAGES_PER_PHASE = 600;

  /** Outlasts a consumer's lease and a send's timeout. */
  private static final Duration PAUSE = Duration.ofSeconds(6);

  private static final String WORKLOAD =
      """
      rate: 200
      warm-up: 0s
      duration: 4m
      topics: [{name: orders, count: 2, queues: 6}]
      body: {size: 512B}
      producers: {clients: 3, callers: 300}
      transactions: {commit: 80, rollback: 10, unreported: 10}
      flows:
        - steps: [{type: transaction}, {type: event, gap: 10ms, count: 3}]
        - steps: [{type: delayed, delay: 500ms}]
        - {sku-keys: {count: 50, skew: 1.1}, steps: [{type: event}]}
      consumer-groups: [{name: native, members: 1}, {name: grpc, members: 2}]
      """;

  @Test
  void killedAndPausedLeadersBreakNoPromiseForKeysOfAllThreeProtocols(@TempDir Path directory)
      throws Exception {
    LocalCluster cluster = target.getCluster();
    LinkedHashMap<String, BrokerDriver> drivers = new LinkedHashMap<>();
    drivers.put("native", new PomeloDriver(cluster.getServers()));
    drivers.put("grpc", new GrpcDriver(target.getNameServers(), target.getEndpoints(), true));
    drivers.put(
        "remoting",
        new RocketMqDriver(
            target.getNameServers(),
            new RocketMqOptions().setRouteRefreshInterval(Duration.ofMillis(500))));
    RunOptions options = new RunOptions(WorkloadFiles.parseWorkload("mixed", WORKLOAD));
    try (BrokerDriver driver = new MixedDriver(drivers);
        BenchRun run =
            BenchRun.start(driver, options.rate(options.getRate(1)).ledgerDirectory(directory))) {
      for (int round = 0; round < Integer.getInteger("failover.rounds", 1); round++) {
        run.awaitAcknowledgements(MESSAGES_PER_PHASE);
        int leaderId = cluster.awaitLeader(round % GrpcTarget.GROUP_COUNT);
        cluster.killNode(leaderId);
        run.awaitAcknowledgements(MESSAGES_PER_PHASE);
        cluster.startNodes();
        run.awaitAcknowledgements(MESSAGES_PER_PHASE);
        pauseProcess(
            cluster
                .findPid(cluster.awaitLeader((round + 1) % GrpcTarget.GROUP_COUNT))
                .orElseThrow());
      }
      run.awaitAcknowledgements(MESSAGES_PER_PHASE);
      run.stopSending();
      BenchReport report = run.awaitReport();

      assertThat(report.violationExamples()).isEmpty();
      assertThat(report.counts().answeredChecks()).isPositive();
      assertThat(report.counts().delivered()).isGreaterThan(6L * MESSAGES_PER_PHASE);
    } finally {
      cluster.startNodes();
    }
  }

  @Test
  void unacknowledgedMessageStillBlocksItsKeyAfterItsNodeDies() throws Exception {
    LocalCluster cluster = target.getCluster();
    createGroup(clients.group, true, 16);
    Producer producer = clients.startProducer();
    producer.send(clients.buildMessage("1").setMessageGroup("order").build());
    producer.send(clients.buildMessage("2").setMessageGroup("order").build());
    String[] addresses = target.getEndpoints().split(",", -1);
    clients.configuration.setEndpoints(addresses[0]);
    StockClients.receiveMessages(clients.startSimpleConsumer(), 1, Duration.ofHours(1));
    clients.configuration.setEndpoints(String.join(";", addresses));
    SimpleConsumer consumer = clients.startSimpleConsumer();

    cluster.killNode(0);
    try {
      List<MessageView> repeated =
          Awaitility.await()
              .atMost(StockClients.TIMEOUT)
              .ignoreExceptions()
              .until(
                  () -> consumer.receive(32, Duration.ofHours(1)), messages -> !messages.isEmpty());
      assertThat(repeated).map(StockClients::getBody).containsExactly("1");
      assertThat(consumer.receive(32, StockClients.TIMEOUT)).isEmpty();
      consumer.ack(repeated.getFirst());
      assertThat(StockClients.receiveMessages(consumer, 1, StockClients.TIMEOUT))
          .map(StockClients::getBody)
          .containsExactly("2");
    } finally {
      cluster.startNodes();
    }
  }

  @Test
  void fifoAttemptsOutliveARestartOfTheirNode() throws Exception {
    LocalCluster cluster = target.getCluster();
    createGroup(clients.group, true, 16);
    // Another node's adapter must run, and an earlier test may have restarted any node.
    clients.configuration.setEndpoints(target.getEndpoint(1));
    clients.startProducer();
    sendMessage("a", "paid");
    RawConsumer consumer = startConsumer(0);
    consumer.failMessage(consumer.receiveMessage());
    consumer.receiveMessage();

    cluster.killNode(0);
    cluster.startNodes();

    assertThat(startConsumer(0).receiveMessage().getSystemProperties().getDeliveryAttempt())
        .isEqualTo(2);
  }

  @Test
  void rollingRestartFailsNoSendAndDuplicatesNoMessage() throws Exception {
    LocalCluster cluster = target.getCluster();
    createGroup(clients.group, true, 16);
    clients.configuration.setEndpoints(
        String.join(";", Arrays.copyOf(target.getEndpoints().split(",", -1), 2)));
    List<String> received = new CopyOnWriteArrayList<>();
    clients.startPushConsumer(
        List.of(clients.topic),
        message -> {
          received.add(StockClients.getBody(message));
          return org.apache.rocketmq.client.apis.consumer.ConsumeResult.SUCCESS;
        });
    Producer producer = clients.startProducer();
    var restarts =
        new java.util.concurrent.FutureTask<>(
            () -> {
              for (int nodeId = 0; nodeId < 2; nodeId++) {
                cluster.stopNode(nodeId);
                cluster.startNodes();
              }
              return true;
            });

    List<String> sent = new ArrayList<>();
    Thread.ofPlatform().start(restarts);
    try {
      while (!restarts.isDone()) {
        sent.add("body-" + sent.size());
        producer.send(
            clients
                .buildMessage(sent.getLast())
                .setMessageGroup("key-" + sent.size() % 16)
                .build());
        Thread.sleep(10);
      }
    } finally {
      restarts.get();
    }

    StockClients.awaitAssertion(() -> assertThat(received).containsAll(sent));
    assertThat(received).doesNotHaveDuplicates();
  }

  @Test
  @ExpectedFailure(bug = "grpc-simple-consumer-waits-for-silent-node", message = "timer within 5 s")
  void simpleConsumerOfAPausedNodeGetsATimerInTime() throws Exception {
    clients.configuration.setEndpoints(target.getEndpoint(0) + ";" + target.getEndpoint(1));
    SimpleConsumer consumer = clients.startSimpleConsumer();
    sendMessage("a", "first");
    MessageViewImpl first =
        (MessageViewImpl)
            StockClients.receiveMessages(consumer, 1, StockClients.TIMEOUT).getFirst();
    // The client has selected a node at random, and only that node knows the handle.
    Message.Builder probe = Message.newBuilder();
    probe.getTopicBuilder().setName(clients.topic);
    probe.getSystemPropertiesBuilder().setReceiptHandle(first.getReceiptHandle());
    int nodeId = startConsumer(0).acknowledgeMessage(probe.build()) == Code.OK ? 0 : 1;
    long pid = target.getCluster().findPid(nodeId).orElseThrow();
    AtomicBoolean hasTimer = new AtomicBoolean();

    sendSignal("-STOP", pid);
    try {
      sendMessage(buildMessage(clients.topic).body("timer").delay(Duration.ofMillis(1)));
      long endNanos = System.nanoTime() + Duration.ofSeconds(5).toNanos();
      while (!hasTimer.get() && System.nanoTime() - endNanos < 0) {
        var _ =
            consumer
                .receiveAsync(32, StockClients.TIMEOUT)
                .thenAccept(
                    views ->
                        hasTimer.compareAndSet(
                            false,
                            views.stream().map(StockClients::getBody).anyMatch("timer"::equals)));
        Thread.sleep(500);
      }
      assertThat(hasTimer).as("timer within 5 s").isTrue();
    } finally {
      sendSignal("-CONT", pid);
      target.getCluster().awaitReady();
    }
  }

  /** Each response triggers a request, so that the pause interrupts a metadata lookup. */
  @Test
  void metadataTimeoutEndsNoTelemetryStream() throws Exception {
    TelemetryCommand.Builder builder = TelemetryCommand.newBuilder();
    builder.getSettingsBuilder().getSubscriptionBuilder().getGroupBuilder().setName(clients.group);
    TelemetryCommand request = builder.build();
    Queue<Code> codes = new ConcurrentLinkedQueue<>();
    try (RawClient client = new RawClient(target.getEndpoint(0))) {
      for (int index = 0; index < 8; index++) {
        new StreamObserver<TelemetryCommand>() {
          private final StreamObserver<TelemetryCommand> requests =
              client.createStub().telemetry(this);

          synchronized void sendRequest() {
            requests.onNext(request);
          }

          @Override
          public void onNext(TelemetryCommand response) {
            codes.add(response.getStatus().getCode());
            sendRequest();
          }

          @Override
          public void onError(Throwable failure) {}

          @Override
          public void onCompleted() {}
        }.sendRequest();
      }
      StockClients.awaitAssertion(() -> assertThat(codes).isNotEmpty());

      pauseProcess(target.getCluster().findPid(0).orElseThrow());

      int countAtResume = codes.size();
      StockClients.awaitAssertion(() -> assertThat(codes.size()).isGreaterThan(countAtResume + 7));
      assertThat(Set.copyOf(codes)).containsExactly(Code.OK);
    } finally {
      target.getCluster().awaitReady();
    }
  }

  static void sendSignal(String signal, long pid) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("kill", signal, Long.toString(pid)).start().waitFor()).isZero();
  }

  private static void pauseProcess(long pid) throws IOException, InterruptedException {
    String script =
        "kill -STOP %1$d && sleep %2$d; kill -CONT %1$d".formatted(pid, PAUSE.toSeconds());
    assertThat(new ProcessBuilder("sh", "-c", script).start().waitFor()).isZero();
  }
}
