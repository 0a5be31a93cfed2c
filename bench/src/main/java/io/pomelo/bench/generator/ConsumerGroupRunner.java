package io.pomelo.bench.generator;

import io.pomelo.bench.checker.Delivery;
import io.pomelo.bench.checker.Outage;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.BrokerDriver.GroupMember;
import io.pomelo.bench.report.Timeline;
import io.pomelo.bench.thread.Carrier;
import io.pomelo.bench.workload.Workload.ConsumerGroupSpec;
import io.pomelo.bench.workload.Workload.OfflinePeriod;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Units;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The members of one consumer group, their handler and their offline periods. */
public final class ConsumerGroupRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConsumerGroupRunner.class);
  private static final Duration ASSIGNMENT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final RunContext context;
  private final BrokerDriver driver;
  private final RunTopics topics;
  private final int groupIndex;
  private final ConsumerGroupSpec spec;
  private final String groupName;
  private final List<GroupMember> members = new CopyOnWriteArrayList<>();
  private final Thread offlineScheduler;
  private final ExecutorService memberStarter = Executors.newVirtualThreadPerTaskExecutor();

  ConsumerGroupRunner(
      RunContext context,
      BrokerDriver driver,
      RunTopics topics,
      String namePrefix,
      int groupIndex) {
    this.context = context;
    this.driver = driver;
    this.topics = topics;
    this.groupIndex = groupIndex;
    this.spec = context.options().consumerGroups.get(groupIndex);
    this.groupName = namePrefix + spec.name();
    this.offlineScheduler =
        Thread.ofVirtual()
            .uncaughtExceptionHandler(context.failureHandler())
            .unstarted(this::runOfflinePeriods);
  }

  void startMembers() {
    ParallelTasks.runCopies(spec.memberCount(), this::startMember);
  }

  /** Returns the group's name in the workload. */
  public String getName() {
    return spec.name();
  }

  public List<GroupMember> listMembers() {
    return List.copyOf(members);
  }

  /** Starts one more member. Retries while the cluster is unavailable, until interrupted. */
  public void addMember() {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        startMember();
        return;
      } catch (PomeloException e) {
        LOG.warn("Retrying the start of a member of {}: {}", groupName, e.getMessage());
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  public void stopMember(GroupMember member) {
    members.remove(member);
    member.close();
  }

  /** Returns whether the members other than {@code excluded} own all queues. */
  public boolean ownsAllQueuesWithout(GroupMember excluded) {
    return members.stream()
            .filter(member -> !member.equals(excluded))
            .mapToLong(GroupMember::getAssignedQueueCount)
            .sum()
        >= topics.getQueueCount();
  }

  /** Declares that some queues have no working member, until the result is closed. */
  public Outage beginOutage() {
    return context.checker().beginConsumerOutage(groupIndex);
  }

  /** Waits until the members own all queues, and each owns one if there are enough. */
  public void awaitAssignment() throws InterruptedException {
    awaitAssignment(groupName, members, topics::getQueueCount);
  }

  static void awaitAssignment(
      String groupName, List<GroupMember> members, LongSupplier currentQueueCount)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + ASSIGNMENT_TIMEOUT.toNanos();
    while (true) {
      long queueCount = currentQueueCount.getAsLong();
      int[] counts = members.stream().mapToInt(GroupMember::getAssignedQueueCount).toArray();
      long activeMemberCount = Arrays.stream(counts).filter(count -> count > 0).count();
      if (Arrays.stream(counts).sum() == queueCount
          && activeMemberCount == Math.min(counts.length, queueCount)) {
        return;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "after "
                + Units.formatDuration(ASSIGNMENT_TIMEOUT)
                + ", the members of consumer group "
                + groupName
                + " own "
                + Arrays.toString(counts)
                + " of "
                + queueCount
                + " queues");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Call it after the timeline has started. */
  void startOfflinePeriods() {
    offlineScheduler.start();
  }

  /**
   * Records each member that an error has stopped, and starts another so that checking continues.
   */
  void replaceFailedMembers() {
    for (GroupMember member : List.copyOf(members)) {
      try {
        member.throwIfFailed();
      } catch (RuntimeException e) {
        // A member that is no longer in the list was stopped on purpose.
        if (members.remove(member)) {
          context
              .measurements()
              .recordRunError(
                  "a member of consumer group "
                      + spec.name()
                      + " stopped at "
                      + Instant.now()
                      + ": "
                      + e.getMessage());
          memberStarter.execute(() -> replaceMember(member));
        }
      }
    }
  }

  /** Returns whether the group is in an offline period, which the drain must not time out. */
  boolean isOffline() {
    return members.isEmpty();
  }

  @Override
  public void close() throws InterruptedException {
    offlineScheduler.interrupt();
    memberStarter.shutdownNow();
    offlineScheduler.join();
    memberStarter.close();
    stopMembers();
  }

  private void startMember() {
    members.add(driver.startMember(groupName, topics.getNames(), this::handleDelivery));
  }

  private void replaceMember(GroupMember failed) {
    failed.close();
    addMember();
  }

  private void handleDelivery(Delivery delivery) throws InterruptedException {
    // A failed call is not recorded, so the checker requires the message to come again, in order.
    if (spec.failureRate() > 0 && ThreadLocalRandom.current().nextDouble() < spec.failureRate()) {
      throw new IllegalStateException(
          "handler failure injected by failure-rate " + spec.failureRate());
    }
    if (topics.isSplitChild(delivery.topic(), delivery.queue())) {
      context.checker().expectSplits();
    }
    context.checker().recordDelivery(groupIndex, delivery);
    long handlerNanos = spec.handlerTime().toNanos();
    if (spec.orderHandlerTime().isPositive() && KeySpace.isOrderKey(delivery.key())) {
      handlerNanos += spec.orderHandlerTime().toNanos();
    }
    if (handlerNanos > 0) {
      Carrier.sleepNanos(handlerNanos);
    }
  }

  private void runOfflinePeriods() {
    Timeline timeline = context.timeline();
    try {
      for (OfflinePeriod period : spec.offlinePeriods()) {
        timeline.sleepUntil(period.start().toNanos());
        try (Outage _ = beginOutage()) {
          context.recordEvent(getName() + " offline");
          stopMembers();
          timeline.sleepUntil(
              Math.min(period.start().plus(period.duration()).toNanos(), timeline.getEndNanos()));
          context.recordEvent(getName() + " replays");
          startMembers();
          long sentCount = context.checker().getSentCount();
          while (context.checker().hasBacklog(groupIndex, sentCount)) {
            Thread.sleep(POLL_INTERVAL);
          }
          context.recordEvent(getName() + " caught up");
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void stopMembers() {
    ParallelTasks.runForEach(members, GroupMember::close);
    members.clear();
  }
}
