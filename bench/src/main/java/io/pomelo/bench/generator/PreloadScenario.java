package io.pomelo.bench.generator;

import io.pomelo.bench.checker.Delivery;
import io.pomelo.bench.checker.PreloadChecker;
import io.pomelo.bench.checker.PreloadPlan;
import io.pomelo.bench.checker.PreloadPlan.DueRange;
import io.pomelo.bench.checker.SendOutcome;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.BrokerDriver.GroupMember;
import io.pomelo.bench.driver.BrokerDriver.TopicSpec;
import io.pomelo.bench.driver.DriverProducer;
import io.pomelo.bench.driver.DriverProducer.OutgoingMessage;
import io.pomelo.bench.driver.DriverProducer.SendReceipt;
import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.RunEvent;
import io.pomelo.bench.report.Timeline;
import io.pomelo.bench.workload.TimerPreload;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Stores a workload's timers as fast as the broker accepts them, and consumes their burst. */
final class PreloadScenario implements Scenario {
  /** Unanswered sends of one client: enough to fill the broker's batches during a slow sync. */
  private static final int MAX_PIPELINED_SENDS = 1 << 14;

  private static final int MIN_PIPELINED_SENDS = 1 << 12;

  /** Clients take ids in chunks, so that the log's order stays close to that of the ids. */
  private static final int CHUNK_SIZE = 256;

  private final RunContext context;
  private final BrokerDriver driver;
  private final TimerPreload preload;
  private final TopicSpec topic;
  private final List<DriverProducer> producers = new CopyOnWriteArrayList<>();
  private final List<GroupMember> members = new CopyOnWriteArrayList<>();
  private final AtomicLong nextId = new AtomicLong();

  /** Completes when the timeline has started, which fixes the due times. */
  private final CompletableFuture<PreloadChecker> checker = new CompletableFuture<>();

  /** {@code preload} has this generator's share of the timers. */
  PreloadScenario(
      RunContext context,
      BrokerDriver driver,
      TimerPreload preload,
      String namePrefix,
      int groupCount) {
    this.context = context;
    this.driver = driver;
    this.preload = preload;
    this.topic =
        new TopicSpec(
            namePrefix + "preload",
            context.options().shard.getPositiveShare(preload.queueCount()) * groupCount,
            null);
  }

  @Override
  public void setUp() throws InterruptedException {
    driver.createTopic(topic);
    String group = topic.name() + "-timers";
    ParallelTasks.runCopies(
        preload.memberCount(),
        () -> members.add(driver.startMember(group, List.of(topic.name()), this::handleDelivery)));
    ParallelTasks.runCopies(
        preload.clientCount(),
        () ->
            producers.add(
                driver.openProducer(group, context.options().workload.sendTimeout(), null)));
    ConsumerGroupRunner.awaitAssignment(group, members, topic::queueCount);
  }

  @Override
  public void runScenario() {
    PreloadPlan plan =
        new PreloadPlan(
            preload.count(),
            Math.toIntExact(preload.burstCount()),
            toDueRange(preload.farPeriod()),
            toDueRange(preload.burstPeriod()));
    checker.complete(context.checker().createPreloadChecker(plan));
    if (plan.burstCount() > 0) {
      context
          .measurements()
          .recordEvent(RunEvent.BURST, context.timeline().toNanos(plan.burstRange().startMs()));
    }
    context.addCount(CountMetric.TIMER_PLANNED, plan.count());
    context.recordEvent(RunEvent.PRELOAD_START);
    try (ExecutorService senders =
        Executors.newThreadPerTaskExecutor(context.createThreadFactory("preload-"))) {
      producers.forEach(producer -> senders.execute(() -> sendTimers(producer)));
    }
    context.recordEvent(RunEvent.PRELOAD_END);
  }

  @Override
  public boolean isDraining(long dueByMs) {
    return checker.isDone() && checker.join().hasMissingDeliveries(dueByMs);
  }

  @Override
  public void finishChecks() {
    if (checker.isDone()) {
      checker.join().finishHistory();
    }
  }

  @Override
  public void close() {
    ParallelTasks.runForEach(producers, DriverProducer::close);
    ParallelTasks.runForEach(members, GroupMember::close);
    driver.deleteTopic(topic.name());
  }

  /** Sends until no id is left or the warm-up starts, and waits for the results. */
  private void sendTimers(DriverProducer producer) {
    Timeline timeline = context.timeline();
    // The unanswered sends of all shards collect at the slowest group, and must not time out there.
    int permitCount =
        Math.max(MAX_PIPELINED_SENDS / context.options().shard.count(), MIN_PIPELINED_SENDS);
    Semaphore permits = new Semaphore(permitCount);
    try {
      long firstId;
      while (timeline.getNowNanos() < timeline.getStartNanos()
          && (firstId = nextId.getAndAdd(CHUNK_SIZE)) < preload.count()) {
        int count = (int) Math.min(CHUNK_SIZE, preload.count() - firstId);
        permits.acquire(count);
        for (int index = 0; index < count; index++) {
          sendTimer(producer, firstId + index, permits);
        }
      }
      permits.acquire(permitCount);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendTimer(DriverProducer producer, long id, Semaphore permits) {
    PreloadPlan plan = checker.join().getPlan();
    byte[] body = checker.join().createBody(id, preload.bodyBytes(), context.options().bodyKind);
    var _ =
        producer
            .sendMessageAsync(
                new OutgoingMessage(topic.name(), plan.getKey(id), plan.getDueAtMs(id), body))
            .whenComplete(
                (receipt, failure) -> {
                  if (failure == null) {
                    recordReceipt(id, receipt);
                  } else {
                    context.failureHandler().uncaughtException(Thread.currentThread(), failure);
                  }
                  permits.release();
                });
  }

  private void recordReceipt(long id, SendReceipt receipt) {
    checker.join().recordSendOutcome(id, receipt.outcome());
    if (receipt.outcome() != SendOutcome.ACKNOWLEDGED) {
      context.recordFailedSend(receipt, context.timeline().getNowNanos());
      return;
    }
    context.countEvent(CountMetric.TIMER_PRELOADED);
    if (checker.join().getPlan().isInBurst(id)) {
      context.countEvent(CountMetric.BURST_TIMER_PRELOADED);
    }
  }

  private void handleDelivery(Delivery delivery) {
    OptionalLong dueAtMs = checker.join().recordDelivery(delivery);
    if (dueAtMs.isPresent()) {
      context.measurements().recordBurstDelivery(context.timeline().toNanos(dueAtMs.getAsLong()));
    }
  }

  /** Starts at a whole second, so that a spread of 1 s is one second of the broker's clock. */
  private DueRange toDueRange(TimerPreload.DuePeriod period) {
    long startMs = context.timeline().getOriginMs() + period.start().toMillis();
    return new DueRange(Math.ceilDiv(startMs, 1_000) * 1_000, period.spread().toMillis());
  }
}
