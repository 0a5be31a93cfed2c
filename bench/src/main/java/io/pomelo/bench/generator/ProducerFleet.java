package io.pomelo.bench.generator;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.DriverProducer;
import io.pomelo.bench.workload.Flow;
import io.pomelo.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** The sending side of a run: its clients and the pacer threads that drive them. */
final class ProducerFleet implements AutoCloseable {
  // The rates that leave one pacer thread idle most of the time, so that it absorbs bursts.
  private static final double SYNCHRONOUS_RATE_PER_PACER = 60_000;
  private static final double PIPELINED_RATE_PER_PACER = 150_000;
  private static final int MAX_PACER_COUNT = 64;

  /** Separates the execution ids, and so the order keys, of different pacers. */
  private static final long EXECUTION_IDS_PER_PACER = 1_000_000_000_000L;

  private final RunContext context;
  private final Workload workload;
  private final BrokerDriver driver;
  private final String producerGroup;
  private final TransactionDecider decider;
  private final List<DriverProducer> producers = Collections.synchronizedList(new ArrayList<>());
  private final List<KeySpace> keySpaces = new ArrayList<>();
  private final List<Thread> pacers = new ArrayList<>();

  /** The pacers read this list and fixed ranges of it, so its elements are replaced in place. */
  private final List<StepExecutor> executors = Collections.synchronizedList(new ArrayList<>());

  private int nextProducerIndex;

  ProducerFleet(
      RunContext context,
      BrokerDriver driver,
      String producerGroup,
      RunTopics topics,
      TransactionDecider decider) {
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
      executors.set(index, createExecutor(producers.get(index)));
    }
    ParallelTasks.runForEach(oldProducers, DriverProducer::close);
  }

  void openClients() {
    boolean transactional =
        workload.flows().stream()
            .flatMap(flow -> flow.steps().stream())
            .anyMatch(step -> step.type() == Flow.StepType.TRANSACTION);
    Predicate<String> checkHandler = transactional ? decider::answerCheck : null;
    ParallelTasks.runCopies(
        workload.clientCount(),
        () ->
            producers.add(
                driver.openProducer(producerGroup, workload.sendTimeout(), checkHandler)));
  }

  void startSending(int groupCount) {
    long rate = context.options().getRate(groupCount);
    int pacerCount = computePacerCount(rate);
    producers.forEach(producer -> executors.add(createExecutor(producer)));
    SplittableRandom random = new SplittableRandom(context.options().seed);
    for (int index = 0; index < pacerCount; index++) {
      long firstExecutionId =
          index * EXECUTION_IDS_PER_PACER + random.nextLong(EXECUTION_IDS_PER_PACER / 2);
      ArrivalSchedule schedule =
          new ArrivalSchedule(
              workload,
              keySpaces,
              context.timeline(),
              (double) rate / pacerCount,
              firstExecutionId,
              random.split());
      List<StepExecutor> pipelinedExecutors =
          executors.subList(
              index * executors.size() / pacerCount, (index + 1) * executors.size() / pacerCount);
      int callerCount = Math.ceilDiv(workload.callerCount() * groupCount, pacerCount);
      pacers.add(
          Thread.ofPlatform()
              .name("pacer-" + index)
              .daemon()
              .uncaughtExceptionHandler(context.failureHandler())
              .start(
                  new Pacer(
                      context,
                      schedule,
                      executors,
                      pipelinedExecutors,
                      callerCount,
                      random.split())));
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
    return new StepExecutor(context, producer, nextProducerIndex++, decider);
  }

  private int computePacerCount(long rate) {
    double load = 0;
    int limit = MAX_PACER_COUNT;
    for (Flow flow : workload.flows()) {
      boolean pipelined = flow.mode() == Flow.Mode.PIPELINED;
      load += flow.share() / (pipelined ? PIPELINED_RATE_PER_PACER : SYNCHRONOUS_RATE_PER_PACER);
      limit = Math.min(limit, pipelined ? workload.clientCount() : workload.callerCount());
    }
    return Math.clamp(
        (long) Math.ceil(load * rate * workload.rateProfile().getPeakFactor()), 1, limit);
  }
}
