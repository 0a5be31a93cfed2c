package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.Outage;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.generator.RunOptions;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.workload.WorkloadFiles;
import io.pomelo.client.PomeloClient;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.migration.MigrateCommand;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.io.PipedReader;
import java.io.PipedWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.SendResult;
import org.apache.rocketmq.client.producer.selector.SelectMessageQueueByHash;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;

/** Follows docs/migration.md from a real RocketMQ to a cluster of two broker groups. */
@Isolated
@EnabledIfSystemProperty(
    named = "rocketmq.real",
    matches = ".+",
    disabledReason = "needs bin/test-on-rocketmq")
@Execution(ExecutionMode.SAME_THREAD)
class MigrationTest extends Scenario {
  /**
   * Each key has one kind of message, for which RocketMQ keeps order too. No violation is
   * tolerated.
   */
  private static final String WORKLOAD =
      """
      rate: 3000
      warm-up: 0s
      duration: 10m
      topics: [{name: orders, count: 4, queues: 8}]
      body: {size: 256B}
      producers: {clients: 4, callers: 2000}
      transactions: {commit: 80, rollback: 10, unreported: 10}
      flows:
        - {share: 6, steps: [{type: transaction}]}
        - {share: 6, steps: [{type: delayed, delay: 20s}]}
        - {share: 70, steps: [{type: event, gap: 200ms, count: 12}]}
        - {share: 18, sku-keys: {count: 1000}, steps: [{type: event}]}
      consumer-groups:
        - {name: stock}
        - {name: payment}
        # This one has a backlog at the switch.
        - {name: reports, offline: [{at: 10s, duration: 45s}]}
      """;

  private final PipedWriter operatorInput = new PipedWriter();
  private final List<String> commandOutput = new CopyOnWriteArrayList<>();
  private LocalCluster cluster;
  private String targetAddress;
  private CompletableFuture<Integer> exitCode;

  @BeforeEach
  void startTarget(@TempDir Path directory) throws Exception {
    cluster =
        addResource(
            LocalCluster.builder(directory)
                .groupCount(2)
                .memoryBudget(512L << 20)
                .diskBudget(1L << 30)
                .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
                .start());
    targetAddress = cluster.getConfigs().getFirst().rocketMqAddress().toString();
  }

  @Test
  void keepsEveryPromiseUnderLoad(@TempDir Path ledgerDirectory) throws Exception {
    RunOptions options =
        new RunOptions(WorkloadFiles.parseWorkload("migration", WORKLOAD))
            .ledgerDirectory(ledgerDirectory)
            .drainTimeout(TIMEOUT);
    try (MovingApplications applications =
            new MovingApplications(TestCluster.getNameServers(), targetAddress);
        BenchRun run = BenchRun.start(applications, options)) {
      run.awaitAcknowledgements(70_000);
      startCommand(applications.getTopics());
      run.awaitAcknowledgements(20_000);

      try (Outage _ = run.beginMajorityOutage()) {
        applications.stopApplications();
        try {
          confirmStep("Start the applications");
        } finally {
          applications.startOnTarget();
        }
      }
      run.awaitAcknowledgements(80_000);
      run.stopSending();
      BenchReport report = run.awaitReport();
      confirmStep("complete");

      System.out.println(
          commandOutput
              + " "
              + report.counts()
              + " "
              + report.outages()
              + " "
              + report.timerLatenessMs());
      assertThat(report.violationExamples()).isEmpty();
      assertThat(report.violationCount()).isZero();
      assertThat(report.counts().pendingTimers()).isZero();
      assertThat(exitCode.join()).isZero();
    }
  }

  @Test
  void movesSelectedQueuesDelayLevelsAndRetriesButNoRecalledTimer() throws Exception {
    DefaultMQProducer producer = createTopic(4);
    try (PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      client.newAdminClient().createTopic(topic, 4);
    }
    sendToSelectedQueue(producer, createMessage("consumed"));
    sendToSelectedQueue(producer, createMessage("retried"));
    consumeUntilRetry();
    sendToSelectedQueue(producer, createMessage("backlog"));
    Message level = createMessage("level");
    level.setDelayTimeLevel(3);
    String levelId = sendToSelectedQueue(producer, level).getMsgId();
    long dueTimeMs = System.currentTimeMillis() + 12_000;
    sendToSelectedQueue(producer, createMessage("timer", "TIMER_DELIVER_MS", dueTimeMs));
    producer.recallMessage(
        topic,
        sendToSelectedQueue(
                producer, createMessage("recalled", "TIMER_DELIVER_MS", dueTimeMs - 1000))
            .getRecallHandle());

    startCommand(List.of(topic));
    confirmStep("Start the applications");

    assertThat(commandOutput).anyMatch(line -> line.startsWith("Moved 3 pending"));
    DefaultMQProducer newProducer = new DefaultMQProducer(createName("producers"));
    configureClient(newProducer);
    newProducer.setNamesrvAddr(targetAddress);
    newProducer.start();
    addResource(newProducer::shutdown);
    sendToSelectedQueue(newProducer, createMessage("new"));
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.setNamesrvAddr(targetAddress);
    List<MessageExt> received = consumeConcurrently(consumer);
    awaitBodies(received, List.of("timer"));
    assertThat(System.currentTimeMillis()).isGreaterThanOrEqualTo(dueTimeMs);
    awaitBodies(received, List.of("retried", "level"));
    confirmStep("complete");
    assertThat(getBodies(received))
        .containsExactlyInAnyOrder("backlog", "new", "level", "timer", "retried");
    assertThat(received).extracting(MessageExt::getMsgId).contains(levelId);
    assertThat(
            received.stream()
                .filter(message -> message.getReconsumeTimes() == 0)
                .map(message -> message.getBrokerName() + message.getQueueId())
                .distinct())
        .hasSize(1);
  }

  private void consumeUntilRetry() throws Exception {
    List<MessageExt> received = new CopyOnWriteArrayList<>();
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.registerMessageListener(
        (MessageListenerConcurrently)
            (messages, _) -> {
              received.addAll(messages);
              return getBodies(messages).contains("retried")
                  ? ConsumeConcurrentlyStatus.RECONSUME_LATER
                  : ConsumeConcurrentlyStatus.CONSUME_SUCCESS;
            });
    consumer.start();
    awaitBodies(received, List.of("consumed", "retried"));
    consumer.shutdown();
  }

  private static SendResult sendToSelectedQueue(DefaultMQProducer producer, Message message)
      throws Exception {
    return producer.send(message, new SelectMessageQueueByHash(), 3);
  }

  private void startCommand(List<String> topics) throws IOException {
    MigrateCommand command = new MigrateCommand(new PipedReader(operatorInput), commandOutput::add);
    String[] arguments =
        Stream.concat(
                Stream.of("--source", TestCluster.getNameServers(), "--target", targetAddress),
                topics.stream())
            .toArray(String[]::new);
    exitCode =
        CompletableFuture.supplyAsync(
            () -> command.runCommand(arguments), Thread.ofPlatform().daemon()::start);
    awaitPrompt("Stop the producers");
  }

  private void confirmStep(String nextPrompt) throws IOException {
    operatorInput.write("\n");
    operatorInput.flush();
    awaitPrompt(nextPrompt);
  }

  private void awaitPrompt(String prompt) {
    awaitAssertion(
        () ->
            assertThat(exitCode.isDone() || commandOutput.toString().contains(prompt))
                .as("%s", commandOutput)
                .isTrue());
    assertThat(commandOutput.toString()).contains(prompt);
  }
}
