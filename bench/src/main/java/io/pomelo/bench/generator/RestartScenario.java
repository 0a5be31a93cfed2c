package io.pomelo.bench.generator;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.DriverProducer;
import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.LatencyMetric;
import io.pomelo.bench.report.RunEvent;
import io.pomelo.bench.report.Timeline;
import io.pomelo.bench.workload.ProducerRestart;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * The transactional producers of a workload with a {@link ProducerRestart}. The ledger, which
 * stands for their database, outlives them.
 */
final class RestartScenario implements Scenario {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private record Fleet(List<DriverProducer> producers, AtomicBoolean killed) {}

  private final RunContext context;
  private final BrokerDriver driver;
  private final ProducerRestart restart;
  private final String producerGroup;
  private final LedgerDecider decider;
  private final Collection<DriverProducer> openProducers = new ConcurrentLinkedQueue<>();

  /** What a stalled check waits for. It fails once its client can no longer answer. */
  private final CompletableFuture<Boolean> stalledAnswer = new CompletableFuture<>();

  private volatile Fleet fleet = new Fleet(List.of(), new AtomicBoolean());
  private volatile boolean unresolved;

  RestartScenario(
      RunContext context,
      BrokerDriver driver,
      ProducerRestart restart,
      String producerGroup,
      LedgerDecider decider) {
    this.context = context;
    this.driver = driver;
    this.restart = restart;
    this.producerGroup = producerGroup;
    this.decider = decider;
  }

  /** Returns a random client of the latest fleet, which may have been killed. */
  TransactionClient drawClient() {
    Fleet current = fleet;
    int index = ThreadLocalRandom.current().nextInt(current.producers().size());
    return new TransactionClient(current.producers().get(index), current.killed());
  }

  @Override
  public void setUp() {
    long stallNanos = restart.start().minus(restart.checkStall()).toNanos();
    openFleet(
        id ->
            context.timeline().getNowNanos() < stallNanos
                ? decider.answerCheck(id)
                : stalledAnswer.join());
  }

  @Override
  public void runScenario() throws InterruptedException {
    Timeline timeline = context.timeline();
    timeline.sleepUntil(restart.start().toNanos());
    unresolved = true;
    context.recordEvent(RunEvent.PRODUCERS_KILLED);
    fleet.killed().set(true);
    fleet.producers().forEach(driver::crashProducer);
    close();

    timeline.sleepUntil(restart.getEnd().toNanos());
    List<String> openIds = decider.listOpenIds();
    context.addCount(CountMetric.TRANSACTION_OPEN_AT_RETURN, openIds.size());
    context.recordEvent(RunEvent.PRODUCERS_RETURN);
    long returnNanos = timeline.getNowNanos();
    openFleet(decider::answerCheck);
    for (String id : openIds) {
      while (decider.isOpen(id)) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
    context.measurements().recordLatency(LatencyMetric.RESOLUTION, returnNanos);
    context.addCount(CountMetric.TRANSACTION_RESOLVED, openIds.size());
    context.recordEvent(RunEvent.ALL_RESOLVED);
    unresolved = false;
  }

  @Override
  public boolean isDraining(long dueByMs) {
    return unresolved;
  }

  @Override
  public void close() {
    ParallelTasks.runForEach(openProducers, DriverProducer::close);
    openProducers.clear();
    stalledAnswer.completeExceptionally(new IllegalStateException("the producer was killed"));
  }

  private void openFleet(Predicate<String> checkHandler) {
    Duration sendTimeout = context.options().workload.sendTimeout();
    ParallelTasks.runCopies(
        restart.clientCount(),
        () -> openProducers.add(driver.openProducer(producerGroup, sendTimeout, checkHandler)));
    fleet = new Fleet(List.copyOf(openProducers), new AtomicBoolean());
  }
}
