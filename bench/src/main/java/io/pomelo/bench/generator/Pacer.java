package io.pomelo.bench.generator;

import io.pomelo.bench.generator.ArrivalSchedule.ScheduledStep;
import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.Timeline;
import io.pomelo.bench.thread.Carrier;
import io.pomelo.bench.workload.Flow;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A thread that starts each step of one schedule at its time. A synchronous step gets a virtual
 * thread on the pacer's carrier, as a request does in a service; a pipelined step is sent by the
 * pacer itself. In a closed loop, each step starts as soon as there is capacity for it.
 */
final class Pacer {
  /** How long after the end of the measured period an overdue step may still be sent. */
  private static final long OVERRUN_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_PIPELINED_SENDS = 1 << 17;

  /**
   * Above this rate, the pacer sleeps until the next {@link Carrier#COARSE_TICK}. One wake-up then
   * starts many steps; their wait counts as latency.
   */
  private static final double MIN_TICKED_RATE = 10_000;

  /** A pacer that is behind its schedule shares its carrier with the callers that it starts. */
  private static final int STEPS_PER_YIELD = 64;

  private final RunContext context;
  private final ArrivalSchedule schedule;
  private final List<AtomicReference<StepExecutor>> executors;
  private final List<AtomicReference<StepExecutor>> pipelinedExecutors;
  private final RandomGenerator random;
  private final Duration tick;
  private final Carrier carrier;
  private final int callerCount;
  private final Semaphore idleCallers;
  private final int pipelineDepth;
  private final Semaphore pipelinePermits;

  /**
   * If each caller can have a client of its own, the indexes in {@link #pipelinedExecutors} of the
   * clients without a call. Otherwise it is always empty.
   */
  private final Queue<Integer> idleClientIndexes = new ConcurrentLinkedQueue<>();

  private long callCount;

  /**
   * No other pacer may have any of {@code pipelinedExecutors}, so that their call order is known.
   * The elements of both lists change when the producers are replaced.
   */
  Pacer(
      RunContext context,
      ArrivalSchedule schedule,
      List<AtomicReference<StepExecutor>> executors,
      List<AtomicReference<StepExecutor>> pipelinedExecutors,
      int callerCount,
      RandomGenerator random) {
    this.context = context;
    this.schedule = schedule;
    this.executors = executors;
    this.pipelinedExecutors = pipelinedExecutors;
    this.random = random;
    this.tick =
        !context.options().saturate && schedule.getMessagesPerSecond() > MIN_TICKED_RATE
            ? Carrier.COARSE_TICK
            : Carrier.FINEST_TICK;
    this.carrier = new Carrier("callers", tick);
    this.callerCount = callerCount;
    this.idleCallers = new Semaphore(callerCount);
    this.pipelineDepth = context.options().saturate ? callerCount : MAX_PIPELINED_SENDS;
    this.pipelinePermits = new Semaphore(pipelineDepth);
    if (callerCount <= pipelinedExecutors.size()) {
      IntStream.range(0, pipelinedExecutors.size()).forEach(idleClientIndexes::add);
    }
  }

  /** Starts a thread that ends when every step has completed, or at once when it is interrupted. */
  Thread startThread() {
    if (context.options().workload.flows().stream()
        .anyMatch(flow -> flow.mode() != Flow.Mode.PIPELINED)) {
      return carrier.startThread(this::runSchedule);
    }
    // A virtual thread would be suspended at each contended monitor of a client.
    Thread thread = context.createThreadFactory("pacer-").newThread(this::runSchedule);
    thread.start();
    return thread;
  }

  private void runSchedule() {
    try (carrier) {
      if (context.options().saturate) {
        runClosedLoop();
      } else {
        runOpenLoop();
      }
      idleCallers.acquire(callerCount);
      pipelinePermits.acquire(pipelineDepth);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException | Error e) {
      context.failureHandler().uncaughtException(Thread.currentThread(), e);
    }
  }

  /** Takes only the order of the steps from the schedule, which must be endless. */
  private void runClosedLoop() throws InterruptedException {
    context.timeline().sleepUntil(context.timeline().getStartNanos());
    LagLimiter limiter = new LagLimiter(context);
    while (limiter.awaitCapacity()) {
      startStep(Objects.requireNonNull(schedule.takeNextStep()));
    }
  }

  private void runOpenLoop() throws InterruptedException {
    Timeline timeline = context.timeline();
    long tickNanos =
        Thread.currentThread().isVirtual() ? 1 : tick.toNanos(); // A carrier has its own ticks.
    for (ScheduledStep next = schedule.takeNextStep();
        next != null;
        next = schedule.takeNextStep()) {
      long nowNanos = timeline.sleepUntil(Math.ceilDiv(next.timeNanos(), tickNanos) * tickNanos);
      if (mustSkipStep(next, nowNanos)) {
        next.execution().anySendFailed = true;
        context
            .measurements()
            .recordCount(CountMetric.UNSENT, next.timeNanos(), next.step().getMessageCount());
      } else {
        startStep(next);
      }
    }
  }

  private void startStep(ScheduledStep scheduled) throws InterruptedException {
    if (scheduled.execution().flow.mode() == Flow.Mode.PIPELINED) {
      startPipelinedSend(scheduled);
    } else {
      startCaller(scheduled);
    }
  }

  /** Returns the time from which the latency of a step that is about to be sent counts. */
  private long getStartNanos(ScheduledStep scheduled) {
    return context.options().saturate ? context.timeline().getNowNanos() : scheduled.timeNanos();
  }

  /**
   * A step that has waited for the whole send timeout is abandoned, as its request would be. That
   * bounds the burst after an outage, however long the outage is.
   */
  private boolean mustSkipStep(ScheduledStep step, long nowNanos) {
    return nowNanos > context.timeline().getEndNanos() + OVERRUN_NANOS
        || nowNanos - step.timeNanos() > context.options().workload.sendTimeout().toNanos()
        || context.sendingSuspended().get();
  }

  private void startPipelinedSend(ScheduledStep scheduled) throws InterruptedException {
    pipelinePermits.acquire();
    FlowExecution execution = scheduled.execution();
    if (execution.pipelinedExecutorIndex < 0) {
      execution.pipelinedExecutorIndex = random.nextInt(pipelinedExecutors.size());
    }
    var _ =
        pipelinedExecutors
            .get(execution.pipelinedExecutorIndex)
            .get()
            .executePipelined(execution, scheduled.step(), getStartNanos(scheduled))
            .whenComplete(
                (acknowledged, failure) -> {
                  if (failure == null) {
                    completeStep(scheduled, acknowledged);
                  } else {
                    context.failureHandler().uncaughtException(Thread.currentThread(), failure);
                  }
                  pipelinePermits.release();
                });
  }

  @SuppressWarnings("ThreadPriorityCheck") // On a carrier, a yield runs the queued threads first.
  private void startCaller(ScheduledStep scheduled) throws InterruptedException {
    idleCallers.acquire();
    FlowExecution execution = scheduled.execution();
    StepExecutor executor = executors.get(random.nextInt(executors.size())).get();
    // Not the previous thread itself, which would keep all earlier threads of the order reachable.
    CompletableFuture<Boolean> previousStep = execution.previousStep;
    CompletableFuture<Boolean> thisStep = new CompletableFuture<>();
    execution.previousStep = thisStep;
    carrier.execute(() -> runCaller(scheduled, executor, previousStep, thisStep));
    if (++callCount % STEPS_PER_YIELD == 0) {
      Thread.yield();
    }
  }

  private void runCaller(
      ScheduledStep scheduled,
      StepExecutor executor,
      CompletableFuture<Boolean> previousStep,
      CompletableFuture<Boolean> thisStep) {
    try {
      // An order's events come from different services, each after the previous one is stored.
      previousStep.join();
      Integer clientIndex = idleClientIndexes.poll();
      boolean acknowledged =
          (clientIndex == null ? executor : pipelinedExecutors.get(clientIndex).get())
              .executeSynchronously(
                  scheduled.execution(), scheduled.step(), getStartNanos(scheduled));
      if (clientIndex != null) {
        idleClientIndexes.add(clientIndex);
      }
      completeStep(scheduled, acknowledged);
      scheduled.execution().finishStep(thisStep, acknowledged);
      // An exception keeps the permit, so that the run cannot finish before it sees the failure.
      idleCallers.release();
    } catch (InterruptedException | RuntimeException | Error e) {
      context.failureHandler().uncaughtException(Thread.currentThread(), e);
    }
  }

  private void completeStep(ScheduledStep scheduled, boolean acknowledged) {
    FlowExecution execution = scheduled.execution();
    if (!acknowledged) {
      execution.anySendFailed = true;
    } else if (scheduled.last() && !execution.anySendFailed && execution.flow.skuKeys() == null) {
      context.countEvent(CountMetric.ORDER_COMPLETED);
    }
  }
}
