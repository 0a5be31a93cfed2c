package io.pomelo.storage.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.queue.CrashSimulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares firing and cancellation with a model, under crashes and clock steps. */
final class ScheduleCrashTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("pomelo.seedCount", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void timersFireOnceInOrderAndNeverEarly(long seed) throws IOException {
    new ScheduleSimulation(seed, /* hasCurrentFormat= */ false).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void timersOfTheCurrentFormatAlsoKeepTheirChecksumAndKeyHash(long seed) throws IOException {
    new ScheduleSimulation(seed, /* hasCurrentFormat= */ true).run();
  }

  /** Positions are random, as transactions commit out of log order. */
  private record Timer(long dueMs, int sequence, long position) {
    int computeChecksum() {
      return Long.hashCode(position) | 1;
    }

    long computeKeyHash() {
      return ~position;
    }
  }

  private sealed interface Command {}

  private record Schedule(long nowMs, List<Timer> timers) implements Command {}

  private record Cancel(List<Timer> timers) implements Command {}

  private record Fire(long throughMs, int maxCount) implements Command {}

  private record Split(long startMs) implements Command {}

  /** What a command must leave behind each time that it is replayed. */
  private record ReplicatedState(long pendingCount, long lowestPosition, long firstCoarseStartMs) {}

  private static final class ScheduleSimulation extends CrashSimulation {
    private final List<Command> log = new ArrayList<>();
    private final List<ReplicatedState> states = new ArrayList<>();
    private final List<Timer> allTimers = new ArrayList<>();
    private final long maxDelayMs = 1L << random.nextInt(8, 24);
    private long nowMs = 1_800_000_000_000L + random.nextInt(1_000_000);

    private final NavigableSet<Timer> pendingTimers =
        new TreeSet<>(Comparator.comparingLong(Timer::dueMs).thenComparingInt(Timer::sequence));
    private final Map<Timer, CancelOutcome> outcomes = new HashMap<>();

    /** The time of every firing, and for each consumed timer the index of its own. */
    private final List<Long> firingTimes = new ArrayList<>();

    private final Map<Timer, Integer> firingIndexes = new HashMap<>();

    private final int formatVersion;
    private ScheduleStore store;
    private int unansweredCount;

    ScheduleSimulation(long seed, boolean hasCurrentFormat) {
      super(seed);
      int oldVersion = random.nextInt(4) == 0 ? FormatVersion.V1 : FormatVersion.V2;
      formatVersion = hasCurrentFormat ? FormatVersion.CURRENT : oldVersion;
    }

    @Override
    protected void openStore(Checkpoint checkpoint, int commandCount, long memoryBudgetBytes)
        throws IOException {
      pendingTimers.clear();
      outcomes.clear();
      firingTimes.clear();
      firingIndexes.clear();
      unansweredCount = 0;
      for (int i = 0; i < commandCount; i++) {
        applyToModel(log.get(i), states.get(i).pendingCount());
      }
      store =
          ScheduleStore.open(
              environment.getContext(),
              new ScheduleContext(() -> formatVersion, (_, _, _, _) -> true),
              4 * memoryBudgetBytes,
              LoadedBucket.MIN_BYTES,
              checkpoint,
              new PrefetchRecorder(environment.executors.replica)
                  .createBodyStore(environment.getContext()));
      if (commandCount > 0) {
        assertThat(readState()).isEqualTo(states.get(commandCount - 1));
      }
    }

    @Override
    protected boolean applyCommand(int commandIndex) {
      if (commandIndex == log.size()) {
        log.add(generateCommand());
      }
      if (!store.hasCapacity() || !applyAndVerify(log.get(commandIndex))) {
        return false;
      }
      if (commandIndex == states.size()) {
        states.add(readState());
      }
      assertThat(readState()).isEqualTo(states.get(commandIndex));
      return true;
    }

    @Override
    protected void pollStore() {
      store.poll();
    }

    @Override
    protected void captureCheckpoint(CheckpointBuilder builder) {
      store.captureCheckpoint(builder);
    }

    @Override
    protected void startQuery() {
      store.advanceReads(nowMs + random.nextLong(-maxDelayMs, maxDelayMs));
    }

    @Override
    protected void verifyFinalState() {
      while (!pendingTimers.isEmpty() || unansweredCount > 0) {
        applyAndVerify(new Split(store.getFirstCoarseStartMs()));
        applyAndVerify(new Fire(Long.MAX_VALUE / 2, 5000));
        store.advanceReads(nowMs);
        environment.runUntilIdle(store::poll);
      }
      assertThat(readState()).isEqualTo(new ReplicatedState(0, Long.MAX_VALUE, Long.MAX_VALUE));
    }

    private Command generateCommand() {
      nowMs +=
          random.nextInt(100) == 0
              ? random.nextLong(-maxDelayMs, maxDelayMs)
              : random.nextLong(maxDelayMs / 32);
      int count = 1 + random.nextInt(1 << random.nextInt(8));
      int choice = random.nextInt(10);
      if (choice < 3 || allTimers.isEmpty()) {
        long firstDueMs = nowMs + random.nextLong(-maxDelayMs / 4, maxDelayMs);
        long spreadMs = 1L << random.nextInt(12);
        if (random.nextInt(8) == 0) {
          // Sparse timers, in the past or in the future.
          spreadMs = 1L << random.nextInt(20, 36);
          firstDueMs -= random.nextBoolean() ? spreadMs : 0;
        }
        long minDueMs = firstDueMs;
        long maxDueMs = firstDueMs + spreadMs;
        int timerCount = random.nextInt(150) == 0 ? 5000 : count;
        List<Timer> timers =
            IntStream.range(allTimers.size(), allTimers.size() + timerCount)
                .mapToObj(
                    sequence ->
                        new Timer(
                            random.nextLong(minDueMs, maxDueMs),
                            sequence,
                            random.nextLong(Long.MAX_VALUE)))
                .toList();
        allTimers.addAll(timers);
        // A timestamp of 0 is that of a leader whose clock is far behind.
        return new Schedule(random.nextInt(3) == 0 ? 0 : nowMs, timers);
      }
      if (choice < 5) {
        int recentCount = Math.min(allTimers.size(), 16 << random.nextInt(10));
        return new Cancel(
            random
                .ints(count, allTimers.size() - recentCount, allTimers.size())
                .mapToObj(allTimers::get)
                .toList());
      }
      return choice < 6 ? new Split(store.getFirstCoarseStartMs()) : new Fire(nowMs, 4 * count);
    }

    private boolean applyAndVerify(Command command) {
      List<Timer> published = new ArrayList<>();
      long firstCoarseStartMs = store.getFirstCoarseStartMs();
      int pendingCountBefore = pendingTimers.size();
      if (!applyToStore(command, published)) {
        assertThat(published).isEmpty();
        return false;
      }
      assertThat(published).isEqualTo(applyToModel(command, store.getPendingCount()));
      assertThat(store.getPendingCount()).isEqualTo(pendingTimers.size());
      assertThat(store.getLowestPendingPosition())
          .isLessThanOrEqualTo(
              pendingTimers.stream().mapToLong(Timer::position).min().orElse(Long.MAX_VALUE));
      if (command instanceof Cancel cancel) {
        cancel.timers().forEach(this::verifyOutcome);
      } else if (command instanceof Fire fire && !pendingTimers.isEmpty()) {
        boolean isMoreDue =
            pendingTimers.first().dueMs() <= Math.min(fire.throughMs(), firstCoarseStartMs - 1);
        assertThat(pendingCountBefore - pendingTimers.size())
            .isBetween(isMoreDue ? 1 : 0, fire.maxCount());
      }
      return true;
    }

    private boolean applyToStore(Command command, List<Timer> published) {
      return switch (command) {
        case Schedule schedule -> {
          for (Timer timer : schedule.timers()) {
            store.scheduleTimer(
                timer.dueMs(),
                schedule.nowMs(),
                timer.sequence(),
                timer.position(),
                timer.sequence() + 1,
                timer.computeChecksum(),
                -timer.sequence(),
                timer.computeKeyHash());
          }
          yield true;
        }
        case Cancel cancel -> {
          cancel.timers().forEach(timer -> store.cancelTimer(timer.dueMs(), timer.position()));
          yield true;
        }
        case Split split -> store.trySplitBucket(split.startMs());
        case Fire fire ->
            store.tryFireTimers(
                fire.throughMs(),
                fire.maxCount(),
                (sequence, position, size, checksum, tagHash, keyHash) -> {
                  Timer timer = allTimers.get(sequence);
                  assertThat(List.of(size, tagHash, (int) keyHash))
                      .isEqualTo(List.of(sequence + 1, -sequence, (int) timer.computeKeyHash()));
                  if (formatVersion >= FormatVersion.V4) {
                    assertThat(checksum).isEqualTo(timer.computeChecksum());
                    assertThat(keyHash).isEqualTo(timer.computeKeyHash());
                  }
                  assertThat(timer.dueMs()).isLessThanOrEqualTo(fire.throughMs());
                  published.add(new Timer(timer.dueMs(), sequence, position));
                });
      };
    }

    /** Returns the timers that the command must publish, given how many it leaves pending. */
    private List<Timer> applyToModel(Command command, long pendingCount) {
      List<Timer> published = new ArrayList<>();
      switch (command) {
        case Schedule schedule -> pendingTimers.addAll(schedule.timers());
        case Cancel cancel ->
            cancel.timers().forEach(timer -> outcomes.putIfAbsent(timer, CancelOutcome.CANCELLED));
        case Split _ -> {}
        case Fire fire -> {
          while (pendingTimers.size() > pendingCount) {
            Timer timer = pendingTimers.removeFirst();
            firingIndexes.put(timer, firingTimes.size());
            if (outcomes.putIfAbsent(timer, CancelOutcome.ALREADY_FIRED) == null) {
              published.add(timer);
            }
          }
          firingTimes.add(fire.throughMs());
        }
      }
      return published;
    }

    private void verifyOutcome(Timer timer) {
      unansweredCount++;
      store.resolveOutcome(
          timer.dueMs(),
          timer.position(),
          outcome -> {
            unansweredCount--;
            if (outcome != CancelOutcome.NOT_FOUND || !mayBeForgotten(timer)) {
              assertThat(outcome).as("outcome of %s", timer).isEqualTo(outcomes.get(timer));
            }
          });
    }

    private boolean mayBeForgotten(Timer timer) {
      Integer index = firingIndexes.get(timer);
      return index != null
          && firingTimes.stream()
              .skip(index)
              .anyMatch(
                  timeMs ->
                      Math.abs(timeMs - firingTimes.get(index))
                          > Duration.ofMinutes(30).toMillis());
    }

    private ReplicatedState readState() {
      return new ReplicatedState(
          store.getPendingCount(), store.getLowestPendingPosition(), store.getFirstCoarseStartMs());
    }
  }
}
