package io.pomelo.bench.generator;

import io.pomelo.bench.generator.ArrivalSchedule.ScheduledStep;
import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.Timeline;
import io.pomelo.bench.workload.Flow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * A thread that starts each step of one schedule at its time. A synchronous step gets a virtual
 * thread, as a request does in a service; a pipelined step is sent by the pacer itself.
 */
final class Pacer implements Runnable {
  /** How long after the end of the measured period an overdue step may still be sent. */
  private static final long OVERRUN_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_PIPELINED_SENDS = 1 << 17;

  /**
   * Above this rate, the pacer sleeps at least {@link #TICK_NANOS}. One wake-up then starts many
   * steps; their wait counts as latency.
   */
  private static final double MIN_TICKED_RATE = 40_000;

  private static final long TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final RunContext context;
  private final ArrivalSchedule schedule;
  private final List<StepExecutor> executors;
  private final List<StepExecutor> pipelinedExecutors;
  private final RandomGenerator random;
  private final ThreadFactory callerFactory;
  private final int callerCount;
  private final Semaphore idleCallers;
  private final Semaphore pipelinePermits = new Semaphore(MAX_PIPELINED_SENDS);

  /**
   * No other pacer may have any of {@code pipelinedExecutors}, so that their call order is known.
   * The elements of both lists change when the producers are replaced.
   */
  Pacer(
      RunContext context,
      ArrivalSchedule schedule,
      List<StepExecutor> executors,
      List<StepExecutor> pipelinedExecutors,
      int callerCount,
      RandomGenerator random) {
    this.context = context;
    this.schedule = schedule;
    this.executors = executors;
    this.pipelinedExecutors = pipelinedExecutors;
    this.random = random;
    this.callerFactory =
        Thread.ofVirtual().uncaughtExceptionHandler(context.failureHandler()).factory();
    this.callerCount = callerCount;
    this.idleCallers = new Semaphore(callerCount);
  }

  /** Returns when every step has completed, or at once when the thread is interrupted. */
  @Override
  public void run() {
    Timeline timeline = context.timeline();
    long tickNanos = schedule.getMessagesPerSecond() > MIN_TICKED_RATE ? TICK_NANOS : 1;
    try {
      for (ScheduledStep next = schedule.takeNextStep();
          next != null;
          next = schedule.takeNextStep()) {
        long nowNanos = timeline.sleepUntil(Math.ceilDiv(next.timeNanos(), tickNanos) * tickNanos);
        if (mustSkipStep(next, nowNanos)) {
          next.execution().anySendFailed = true;
          context
              .measurements()
              .recordCount(CountMetric.UNSENT, next.timeNanos(), next.step().getMessageCount());
        } else if (next.execution().flow.mode() == Flow.Mode.PIPELINED) {
          startPipelinedSend(next);
        } else {
          startCaller(next);
        }
      }
      idleCallers.acquire(callerCount);
      pipelinePermits.acquire(MAX_PIPELINED_SENDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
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
            .executePipelined(execution, scheduled.step(), scheduled.timeNanos())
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

  private void startCaller(ScheduledStep scheduled) throws InterruptedException {
    idleCallers.acquire();
    FlowExecution execution = scheduled.execution();
    StepExecutor executor = executors.get(random.nextInt(executors.size()));
    // Not the previous thread itself, which would keep all earlier threads of the order reachable.
    CompletableFuture<Boolean> previousStep = execution.previousStep;
    CompletableFuture<Boolean> thisStep = new CompletableFuture<>();
    execution.previousStep = thisStep;
    callerFactory.newThread(() -> runCaller(scheduled, executor, previousStep, thisStep)).start();
  }

  private void runCaller(
      ScheduledStep scheduled,
      StepExecutor executor,
      CompletableFuture<Boolean> previousStep,
      CompletableFuture<Boolean> thisStep) {
    try {
      // An order's events come from different services, each after the previous one is stored.
      previousStep.join();
      boolean acknowledged =
          executor.executeSynchronously(
              scheduled.execution(), scheduled.step(), scheduled.timeNanos());
      completeStep(scheduled, acknowledged);
      thisStep.complete(acknowledged);
      // An exception keeps the permit, so that the run cannot finish before it sees the failure.
      idleCallers.release();
    } catch (InterruptedException e) {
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
