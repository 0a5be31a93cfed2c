package io.pomelo.simulation.workload;

import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.consumer.pool.DeferredCall;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.kernel.SeededRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Makes some calls of ordered handlers take time, and fails the run if two calls of a key overlap
 * in one consumer group. Only a call whose process has ended or has lost its lease is exempt, and
 * one that the consumer may interrupt because an operator has made its message a dead letter.
 */
public final class HandlerCalls {
  private static final double SLOW_WORKER_SHARE = 0.3;
  private static final long MIN_DURATION_NANOS = 5 * Kernel.MILLISECOND;

  /** Exceeds a member's lease, and the time after which a call is reported as hung. */
  private static final long MAX_DURATION_NANOS = 7 * Kernel.SECOND;

  /** A member's lease ends well before the leader ends its membership. */
  private static final long LEASE_CHECK_INTERVAL_NANOS = 50 * Kernel.MILLISECOND;

  /** The consumer interrupts no call before this. */
  private static final long HUNG_CALL_NANOS = 5 * Kernel.SECOND;

  private record CallKey(String consumerGroup, String topic, String key) {}

  private static final class Call {
    final SimulatedClient process;
    final DeferredCall state = DeferredCall.ofCurrentThread();
    final String description;
    final BooleanSupplier mayBeInterrupted;
    boolean isRunning = true;
    boolean hasLostLease;

    Call(SimulatedClient process, String description, BooleanSupplier mayBeInterrupted) {
      this.mayBeInterrupted = mayBeInterrupted;
      this.process = process;
      this.description = description;
    }

    boolean isExclusive() {
      hasLostLease |= !process.getProcess().isAlive() || !state.hasLease();
      return isRunning && !hasLostLease && !mayBeInterrupted.getAsBoolean();
    }
  }

  private final Kernel kernel;
  private final SeededRandom random;
  private final Map<CallKey, List<Call>> callsByKey = new HashMap<>();
  private BooleanSupplier maySleep = () -> false;

  HandlerCalls(Kernel kernel) {
    this.kernel = kernel;
    random = kernel.getRandom();
  }

  /** Returns the executor for the handlers of {@code process}. */
  public Executor createExecutor(SimulatedClient process) {
    return worker ->
        process
            .getRuntime()
            .getBlockingExecutor()
            .execute(
                () -> {
                  if (maySleep.getAsBoolean() && random.nextBoolean(SLOW_WORKER_SHARE)) {
                    kernel.getBlockingThreads().runTask(process.getProcess(), worker);
                  } else {
                    worker.run();
                  }
                });
  }

  /** Checks the start of a handler call, and returns when the call is to end. */
  public void runCall(
      SimulatedClient process,
      String consumerGroup,
      ReceivedMessage message,
      BooleanSupplier mayBeDeadLetter) {
    List<Call> calls =
        callsByKey.computeIfAbsent(
            new CallKey(consumerGroup, message.getTopic(), message.getKey()),
            _ -> new ArrayList<>());
    calls.removeIf(call -> !call.isExclusive());
    if (!calls.isEmpty()) {
      kernel.failRun(
          "P2: two calls of %s/%s overlap in consumer group %s: %s, and %s"
              .formatted(
                  message.getTopic(),
                  message.getKey(),
                  consumerGroup,
                  calls.getFirst().description,
                  describeCall(process, message)));
    }
    if (kernel.getBlockingThreads().canSleep()
        && maySleep.getAsBoolean()
        && !message.getKey().isEmpty()
        && random.nextBoolean()) {
      long hungNanos = kernel.getTimeNanos() + HUNG_CALL_NANOS;
      Call call =
          new Call(
              process,
              describeCall(process, message),
              () -> kernel.getTimeNanos() >= hungNanos && mayBeDeadLetter.getAsBoolean());
      calls.add(call);
      monitorLease(call);
      kernel.getTrace().countEvent(RecoveryPath.HANDLER_CALL_DELAYED);
      kernel
          .getBlockingThreads()
          .sleepFor(random.nextLogUniform(MIN_DURATION_NANOS, MAX_DURATION_NANOS));
      call.isRunning = false;
    }
  }

  void setMaySleep(BooleanSupplier maySleep) {
    this.maySleep = maySleep;
  }

  private void monitorLease(Call call) {
    if (call.isExclusive()) {
      kernel.scheduleEvent(LEASE_CHECK_INTERVAL_NANOS, () -> monitorLease(call));
    }
  }

  private String describeCall(SimulatedClient process, ReceivedMessage message) {
    return "offset %d of queue %d in %s at %d ms"
        .formatted(
            message.getOffset(),
            message.getQueueIndex(),
            process,
            kernel.getTimeNanos() / Kernel.MILLISECOND);
  }
}
