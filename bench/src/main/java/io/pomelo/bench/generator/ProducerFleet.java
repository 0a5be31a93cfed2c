package io.pomelo.bench.generator;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.DriverProducer;
import io.pomelo.bench.report.Shard;
import io.pomelo.bench.report.Timeline;
import io.pomelo.bench.workload.Flow;
import io.pomelo.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The sending side of a run: its clients and the pacer threads that drive them. */
final class ProducerFleet implements AutoCloseable {
  /** Leaves a pacer idle most of the time, so that it absorbs bursts. */
  private static final double PIPELINED_RATE_PER_PACER = 150_000;

  private static final int MAX_PACER_COUNT = 64;

  /**
   * If each pacer can have this many clients, its callers use only those, whose buffers then stay
   * in one core's cache. Most steps of an order still use another client than the previous one.
   */
  private static final int MIN_OWN_CLIENT_COUNT = 4;

  /** Separates the execution ids, and so the order keys, of different pacers. */
  private static final long EXECUTION_IDS_PER_PACER = 1_000_000_000_000L;

  /** A closed loop consumes its schedule faster than in real time. */
  private static final Timeline ENDLESS =
      new Timeline(Duration.ZERO, Duration.ZERO, Duration.ofNanos(Long.MAX_VALUE));

  private final RunContext context;
  private final Workload workload;
  private final BrokerDriver driver;
  private final String producerGroup;
  private final LedgerDecider decider;
  private final @Nullable RestartScenario restart;
  private final List<DriverProducer> producers = Collections.synchronizedList(new ArrayList<>());
  private final List<KeySpace> keySpaces = new ArrayList<>();
  private final List<Thread> pacers = new ArrayList<>();

  /** The pacers read this list and fixed ranges of it, so its elements are replaced in place. */
  private final List<AtomicReference<StepExecutor>> executors = new ArrayList<>();

  private int nextProducerIndex;

  /** If there is a {@code restart}, its clients send the transactions. */
  ProducerFleet(
      RunContext context,
      BrokerDriver driver,
      String producerGroup,
      RunTopics topics,
      LedgerDecider decider,
      @Nullable RestartScenario restart) {
    this.restart = restart;
    this.driver = driver;
    this.producerGroup = producerGroup;
    this.context = context;
    this.workload = context.options().workload;
    this.decider = decider;
    for (Flow flow : workload.flows()) {
      keySpaces.add(new KeySpace(flow, keySpaces.size(), topics, context.checker()));
    }
  }

  List<DriverProducer> listClients() {
    return List.copyOf(producers);
  }

  /**
   * Opens new clients and closes the old ones. The checker assumes no call order between the two.
   */
  void replaceClients() {
    List<DriverProducer> oldProducers = listClients();
    openClients();
    producers.removeAll(oldProducers);
    for (int index = 0; index < executors.size(); index++) {
      executors.get(index).set(createExecutor(producers.get(index)));
    }
    ParallelTasks.runForEach(oldProducers, DriverProducer::close);
  }

  void openClients() {
    boolean transactional =
        restart == null && workload.flows().stream().anyMatch(Flow::hasTransaction);
    Predicate<String> checkHandler = transactional ? decider::answerCheck : null;
    ParallelTasks.runCopies(
        context.options().clientCount,
        () ->
            producers.add(
                driver.openProducer(producerGroup, workload.sendTimeout(), checkHandler)));
  }

  void startSending(int groupCount) {
    RunOptions options = context.options();
    long rate = options.getShardRate(groupCount);
    int callerCount = options.shard.getPositiveShare((long) options.callerCount * groupCount);
    int pacerCount = computePacerCount(rate, callerCount);
    producers.forEach(producer -> executors.add(new AtomicReference<>(createExecutor(producer))));
    SplittableRandom random =
        new SplittableRandom(options.seed + ((long) options.shard.index() << Integer.SIZE));
    for (int index = 0; index < pacerCount; index++) {
      long firstExecutionId =
          index * EXECUTION_IDS_PER_PACER + random.nextLong(EXECUTION_IDS_PER_PACER / 2);
      ArrivalSchedule schedule =
          new ArrivalSchedule(
              workload,
              keySpaces,
              options.saturate ? ENDLESS : context.timeline(),
              (double) rate / pacerCount,
              firstExecutionId,
              random.split());
      List<AtomicReference<StepExecutor>> pipelinedExecutors =
          executors.subList(
              index * executors.size() / pacerCount, (index + 1) * executors.size() / pacerCount);
      pacers.add(
          new Pacer(
                  context,
                  schedule,
                  executors.size() >= MIN_OWN_CLIENT_COUNT * pacerCount
                      ? pipelinedExecutors
                      : executors,
                  pipelinedExecutors,
                  new Shard(index, pacerCount).getPositiveShare(callerCount),
                  random.split())
              .startThread());
    }
  }

  /** Returns whether a step is still scheduled or in progress. */
  boolean isSending() {
    return pacers.stream().anyMatch(Thread::isAlive);
  }

  @Override
  public void close() {
    pacers.forEach(Thread::interrupt);
    ParallelTasks.runForEach(producers, DriverProducer::close);
  }

  private StepExecutor createExecutor(DriverProducer producer) {
    TransactionClient ownClient = new TransactionClient(producer, new AtomicBoolean());
    return new StepExecutor(
        context,
        producer,
        nextProducerIndex++,
        restart == null ? () -> ownClient : restart::drawClient,
        decider);
  }

  private int computePacerCount(long rate, int callerCount) {
    double load = 0;
    int limit = MAX_PACER_COUNT;
    for (Flow flow : workload.flows()) {
      boolean pipelined = flow.mode() == Flow.Mode.PIPELINED;
      load +=
          pipelined
              ? flow.share() / PIPELINED_RATE_PER_PACER
              : flow.share() * flow.computeCallsPerMessage() / driver.getCallRatePerCarrier();
      limit = Math.min(limit, pipelined ? context.options().clientCount : callerCount);
    }
    if (context.options().saturate) {
      // The clients' event loops and the consumers need the other cores.
      return Math.clamp(
          Runtime.getRuntime().availableProcessors() / 3, 1, Math.min(limit, callerCount));
    }
    return Math.clamp(
        (long) Math.ceil(load * rate * workload.rateProfile().getPeakFactor()), 1, limit);
  }
}
