package io.pomelo.bench.chaos;

import io.pomelo.bench.chaos.BackgroundTasks.Task;
import io.pomelo.bench.checker.Outage;
import io.pomelo.bench.driver.BrokerDriver.GroupMember;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.generator.ConsumerGroupRunner;
import io.pomelo.bench.workload.FaultKind;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** The faults of the generator's producers and consumers. */
final class ClientFaults {
  private final ChaosDriver driver;
  private final BenchRun run;
  private final BackgroundTasks tasks;

  ClientFaults(ChaosDriver driver, BenchRun run, BackgroundTasks tasks) {
    this.driver = driver;
    this.run = run;
    this.tasks = tasks;
  }

  PreparedFault prepareFault(FaultKind kind, RandomGenerator random) {
    ConsumerGroupRunner group = drawElement(run.listConsumerGroups(), random);
    GroupMember member = drawElement(group.listMembers(), random);
    String targets = "a member of " + group.getName();
    return switch (kind) {
      case RESTART_PRODUCERS -> new PreparedFault("all producers", this::crashProducers);
      case CRASH_CONSUMER -> new PreparedFault(targets, () -> crashConsumer(group, member));
      case PAUSE_CONSUMER -> new PreparedFault(targets, () -> pauseConsumer(group, member));
      case JOIN_CONSUMER -> new PreparedFault(targets, () -> joinConsumer(group, member));
      default -> throw new IllegalArgumentException(kind + " is not a client fault");
    };
  }

  /** Only the ledger survives, so the new producers must resolve the open transactions from it. */
  private Task crashProducers() {
    run.listProducers().forEach(producer -> driver.getProcess(producer).crash());
    return run::replaceProducers;
  }

  private Task crashConsumer(ConsumerGroupRunner group, GroupMember member) {
    Outage outage = group.beginOutage();
    driver.getProcess(member).crash();
    group.stopMember(member);
    tasks.endOutageWhen(
        outage,
        () -> group.ownsAllQueuesWithout(member),
        "the queues of a crashed member of " + group.getName() + " to move");
    return group::addMember;
  }

  private Task pauseConsumer(ConsumerGroupRunner group, GroupMember member) {
    Outage outage = group.beginOutage();
    ClientProcess process = driver.getProcess(member);
    process.pause();
    AtomicBoolean resumed = new AtomicBoolean();
    tasks.endOutageWhen(
        outage,
        () -> resumed.get() || group.ownsAllQueuesWithout(member),
        "the queues of a paused member of " + group.getName() + " to move");
    return () -> {
      process.resume();
      resumed.set(true);
    };
  }

  /** As in a rolling deployment, an old member leaves after the new one has joined. */
  private Task joinConsumer(ConsumerGroupRunner group, GroupMember oldMember) {
    CountDownLatch joined = new CountDownLatch(1);
    tasks.startTask(
        () -> {
          try {
            group.addMember();
          } finally {
            joined.countDown();
          }
        });
    return () -> {
      joined.await();
      group.stopMember(oldMember);
    };
  }

  private static <T> T drawElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
