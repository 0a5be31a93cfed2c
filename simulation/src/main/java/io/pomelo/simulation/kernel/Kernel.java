package io.pomelo.simulation.kernel;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The event queue of one run. Events run in the order of their virtual time on the calling thread,
 * and every random choice comes from one seeded generator.
 */
public final class Kernel {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000 * MICROSECOND;
  public static final long SECOND = 1_000 * MILLISECOND;

  private static final long CONDITION_INTERVAL_NANOS = 20 * MILLISECOND;

  /** Far above the event count of any run that makes progress. */
  private static final long MAX_EVENT_COUNT = 20_000_000;

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos == other.timeNanos
          ? Long.compare(sequence, other.sequence)
          : Long.compare(timeNanos, other.timeNanos);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final BlockingThreads blockingThreads = new BlockingThreads();
  private final SeededRandom random;
  private final Trace trace;
  private long timeNanos;
  private long eventCount;
  private long wallOriginMs;
  private @Nullable SimulationFailure failure;

  /** Prints the trace to {@code traceOutput} unless that is null. */
  public Kernel(long seed, @Nullable PrintWriter traceOutput) {
    random = new SeededRandom(seed);
    trace = new Trace(this::getTimeNanos, traceOutput);
    wallOriginMs = random.nextLong(1_800_000_000_000L, 1_900_000_000_000L);
  }

  public SeededRandom getRandom() {
    return random;
  }

  public BlockingThreads getBlockingThreads() {
    return blockingThreads;
  }

  public Trace getTrace() {
    return trace;
  }

  /** Returns the virtual time since the start of the run. */
  public long getTimeNanos() {
    return timeNanos;
  }

  /** Returns the true wall time, from which a host's clock may differ. */
  public long getWallTimeMs() {
    return wallOriginMs + timeNanos / MILLISECOND;
  }

  /** Advances the true wall time and all wall clocks, so that a short run can span hours. */
  public void skipWallTime(Duration duration) {
    wallOriginMs += duration.toMillis();
  }

  public void scheduleEvent(long delayNanos, Runnable action) {
    if (++eventCount == MAX_EVENT_COUNT) {
      failRun("livelock: the run exceeds " + MAX_EVENT_COUNT + " events");
    }
    events.add(new Event(timeNanos + Math.max(0, delayNanos), eventCount, action));
  }

  /**
   * Ends the run after the current event. It does not throw, because product code could catch that.
   */
  public void failRun(String message) {
    failRun(message, null);
  }

  /** As {@link #failRun(String)}, with the exception that revealed the failure. */
  public void failRun(String message, @Nullable Throwable cause) {
    if (failure == null) {
      failure = new SimulationFailure(message, cause);
    }
  }

  /** Runs the events of the next {@code durationNanos}, or throws the first failure. */
  public void runFor(long durationNanos) {
    long endNanos = timeNanos + durationNanos;
    while (failure == null && !events.isEmpty() && events.element().timeNanos() <= endNanos) {
      Event event = events.remove();
      timeNanos = event.timeNanos();
      event.action().run();
    }
    if (failure != null) {
      throw failure;
    }
    // An event may itself have run the simulation beyond that time.
    timeNanos = Math.max(timeNanos, endNanos);
  }

  /** Runs events until {@code condition} holds, or fails after {@code timeoutNanos}. */
  public void runUntil(String description, long timeoutNanos, BooleanSupplier condition) {
    long deadlineNanos = timeNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (timeNanos >= deadlineNanos) {
        failRun("no progress: expected within " + timeoutNanos / SECOND + " s that " + description);
      }
      runFor(CONDITION_INTERVAL_NANOS);
    }
    trace.recordEvent("simulator", description);
  }
}
