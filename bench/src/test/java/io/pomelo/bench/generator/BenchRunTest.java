package io.pomelo.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.bench.checker.OutageInterval;
import io.pomelo.bench.checker.SendOutcome;
import io.pomelo.bench.checker.ViolationType;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.workload.WorkloadFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchRunTest {
  private static final String MIXED =
      """
      rate: 1000
      warm-up: 0s
      duration: 10m
      topics: [{name: orders, count: 3, queues: 1}, {name: timeouts, queues: 1}]
      body: {size: 1KiB, sigma: 0.75}
      producers: {clients: 3}
      transactions: {commit: 60, rollback: 20, unreported: 20}
      flows:
        - steps:
            - {type: transaction, delay: 200ms, delay-topics: timeouts}
            - {type: event, gap: 10ms, count: 3}
        - steps: [{type: delayed, delay: 500ms}, {type: cancel}]
        - {sku-keys: {count: 5, skew: 1.1}, steps: [{type: event}]}
        - {mode: pipelined, sku-keys: {count: 5}, steps: [{type: event, count: 2}]}
      consumer-groups:
        - {name: stock, order-handler-time: 100us, failure-rate: 0.1}
        - {name: payment, offline: [{at: 100ms, duration: 200ms}]}
      """;
  private static final String ONE_CALLER =
      """
      rate: 1000
      warm-up: 0s
      duration: 900ms
      topics: [{name: orders, queues: 1}]
      producers: {callers: 1}
      flows: [{steps: [{type: event}]}]
      consumer-groups: [{name: stock}]
      """;

  @TempDir Path directory;
  private final MemoryDriver driver = new MemoryDriver();

  @AfterEach
  void assertCleanedUp() {
    driver.close();
    assertThat(driver.endOffsetsByTopic).isEmpty();
    assertThat(driver.openClientCount).hasValue(0);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void passesOnCorrectBrokerAndReportsUnreportedTransactionsSeparately() throws Exception {
    IntSummaryStatistics bodySizes = new IntSummaryStatistics();
    driver.publicationHook =
        messages -> {
          messages.forEach(message -> bodySizes.accept(message.body().length));
          return messages;
        };
    BenchReport report = runMixedWorkload();

    assertThat(report.violationExamples()).isEmpty();
    assertThat(report.failedSendCount()).isZero();
    assertThat(report.counts().delivered()).isEqualTo(2 * bodySizes.getCount());
    assertThat(report.counts().answeredChecks())
        .isGreaterThanOrEqualTo(report.counts().unreportedTransactions())
        .isPositive();
    assertThat(report.counts().rolledBackTransactions()).isPositive();
    assertThat(report.counts().cancelledTimers()).isPositive();
    assertThat(report.timerLatenessMs().count()).isPositive();
    assertThat(report.unreportedDeliveryMs().max())
        .isGreaterThan(MemoryDriver.CHECK_DELAY_MS / 2.0);
    assertThat(report.durationS()).isLessThan(600);
    assertThat(bodySizes.getAverage()).isBetween(924.0, 1124.0);
    assertThat(bodySizes.getMax()).isGreaterThan(3000);
  }

  @Test
  void measuresRoundTripsToRemoteNodes() throws Exception {
    try (ServerSocket node = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
      driver.remoteAddresses = List.of((InetSocketAddress) node.getLocalSocketAddress());
      assertThat(runMixedWorkload().twoRoundTripsMs().count()).isPositive();
    }
  }

  @Test
  void detectsBrokerThatDropsEverything() throws Exception {
    driver.publicationHook = _ -> List.of();
    assertThat(runMixedWorkload().violations())
        .containsOnlyKeys(ViolationType.LOST, ViolationType.COMMITTED_NOT_DELIVERED);
  }

  @Test
  void detectsBrokerThatReleasesHeldMessagesInReverse() throws Exception {
    driver.publicationHook = List::reversed;
    assertThat(runMixedWorkload().violations()).containsOnlyKeys(ViolationType.REORDERED);
  }

  @Test
  void listsToleratedViolationsWithoutCountingThem() throws Exception {
    driver.publicationHook = List::reversed;
    driver.toleratedViolations = Set.of(ViolationType.REORDERED);
    BenchReport report = runMixedWorkload();
    assertThat(report.violations()).containsOnlyKeys(ViolationType.REORDERED);
    assertThat(report.violationCount()).isZero();
  }

  @Test
  void detectsBrokerThatStoresTwice() throws Exception {
    driver.publicationHook =
        messages -> messages.stream().flatMap(message -> Stream.of(message, message)).toList();
    BenchReport report = runMixedWorkload();
    assertThat(report.violations()).containsOnlyKeys(ViolationType.STORED_TWICE);
    assertThat(report.withinLimits()).isFalse();
  }

  @Test
  void chargesOneStallToEverySendThatWasScheduledDuringIt() throws Exception {
    stallFirstSend();

    BenchReport report = BenchRun.runWorkload(driver, createOptions(ONE_CALLER));

    assertThat(report.sendAckMs().p50()).isGreaterThan(400);
    assertThat(report.acknowledgedPerS()).isZero();
    assertThat(report.limitFailures())
        .anyMatch(failure -> failure.startsWith("send_ack_ms p99 is above 20ms"));
  }

  @Test
  void countsFailuresOfTheWarmUpButNotItsLatency() throws Exception {
    Iterator<SendOutcome> failures = List.of(SendOutcome.REFUSED, SendOutcome.UNKNOWN).iterator();
    driver.sendHook = () -> failures.hasNext() ? failures.next() : SendOutcome.ACKNOWLEDGED;
    BenchReport report =
        BenchRun.runWorkload(driver, createOptions(ONE_CALLER).warmUp(Duration.ofSeconds(1)));

    assertThat(report.failedSendCount()).isEqualTo(2);
    assertThat(report.windows().getFirst().failedSendCount()).isZero();
    assertThat(report.sendErrors()).containsExactly("injected REFUSED", "injected UNKNOWN");
    assertThat(report.limitFailures()).contains("2 failed sends");
    assertThat(report.violationCount()).isZero();
    assertThat(report.sendAckMs().count()).isBetween(800L, 1000L);
    assertThat(report.counts().acknowledged()).isBetween(1750L, 2050L);
  }

  @Test
  void failsWithAnUnexpectedDriverException() {
    driver.sendHook =
        () -> {
          throw new IllegalArgumentException("driver defect");
        };
    assertThatThrownBy(() -> BenchRun.runWorkload(driver, createOptions(ONE_CALLER)))
        .hasMessageContaining("driver defect");
  }

  @Test
  void reportsWhatItCheckedBeforeAnInterrupt() throws Exception {
    try (BenchRun run = BenchRun.start(driver, createOptions(MIXED))) {
      run.awaitAcknowledgements(100);
      Thread.currentThread().interrupt();

      BenchReport report = run.awaitReportOrAbort();

      assertThat(report.errors()).singleElement().asString().contains("interrupted");
      assertThat(report.counts().acknowledged()).isGreaterThanOrEqualTo(100);
    }
  }

  @Test
  void abandonsStepsThatHaveWaitedForTheSendTimeout() throws Exception {
    stallFirstSend();
    String workload = ONE_CALLER.replace("callers: 1", "callers: 1, send-timeout: 500ms");

    BenchReport report = BenchRun.runWorkload(driver, createOptions(workload));

    assertThat(report.counts().unsent()).isGreaterThan(400);
    assertThat(report.violationCount()).isZero();
  }

  @Test
  void readsOutagesThatAreDeclaredDuringTheRun(@TempDir Path outageDirectory) throws Exception {
    Path file = Files.createFile(outageDirectory.resolve("outages"));
    try (BenchRun run = BenchRun.start(driver, createOptions(MIXED).outageFile(file))) {
      run.awaitAcknowledgements(10);
      Files.writeString(file, "1700000000000 1700000005000\n");
      run.stopSending();

      assertThat(run.awaitReport().outages())
          .containsOnlyOnce(new OutageInterval(null, 1700000000000L, 1700000005000L));
    }
  }

  @Test
  void closedLoopIgnoresTheRateAndWaitsForSlowConsumers() throws Exception {
    // 64 bodies of 1 MiB are the lag limit.
    String workload = ONE_CALLER.replace("{name: stock}", "{name: stock, handler-time: 10ms}");
    RunOptions options =
        createOptions(workload)
            .rate(1)
            .duration(Duration.ofSeconds(100))
            .bodySize(1 << 20)
            .saturate(true);
    try (BenchRun run = BenchRun.start(driver, options)) {
      run.awaitAcknowledgements(200);
      run.stopSending();
      BenchReport report = run.awaitReport();
      assertThat(report.run().hasOfferedRate()).isFalse();
      assertThat(report.limitFailures()).isEmpty();
      assertThat(report.counts().delivered()).isEqualTo(report.counts().acknowledged());
      assertThat(report.windows()).allMatch(window -> window.maxLag() < 2 * 64);
    }
  }

  @Test
  void failsTheLimitsIfThePreloadTimeIsTooShort() throws Exception {
    stallFirstSend();
    BenchReport report =
        BenchRun.runWorkload(
            driver,
            createOptions(ONE_CALLER + "timers: {count: 1000, queues: 1, preload-time: 500ms}"));
    assertThat(report.limitFailures())
        .anyMatch(
            failure -> failure.endsWith("of 1000 timers were stored within the preload time"));
  }

  @Test
  void cleansUpIfTheSetUpMissesTheStartTime() {
    assertThatThrownBy(() -> BenchRun.start(driver, createOptions(ONE_CALLER).startAtMs(0)))
        .isInstanceOf(IOException.class)
        .hasMessageEndingWith("after the start time 1970-01-01T00:00:00Z");
  }

  private void stallFirstSend() {
    AtomicBoolean isStalled = new AtomicBoolean();
    driver.sendHook =
        () ->
            isStalled.getAndSet(true)
                ? SendOutcome.ACKNOWLEDGED
                : new CompletableFuture<SendOutcome>()
                    .completeOnTimeout(SendOutcome.ACKNOWLEDGED, 1, TimeUnit.SECONDS)
                    .join();
  }

  private BenchReport runMixedWorkload() throws Exception {
    try (BenchRun run = BenchRun.start(driver, createOptions(MIXED))) {
      run.awaitAcknowledgements(1_500);
      run.stopSending();
      return run.awaitReport();
    }
  }

  private RunOptions createOptions(String yaml) {
    return new RunOptions(WorkloadFiles.parseWorkload("test", yaml))
        .ledgerDirectory(directory)
        .drainTimeout(Duration.ofSeconds(3));
  }
}
