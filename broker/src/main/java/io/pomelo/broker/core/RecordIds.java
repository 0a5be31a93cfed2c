package io.pomelo.broker.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.inspection.RecordIdRanges;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Translates between log positions and the record ids that clients see in their place, in message
 * ids, transaction ids, timer handles and session ids.
 *
 * <p>A restored log repeats positions, and a group cannot always know that it was restored. So each
 * leader begins an <i>epoch</i>, whose ids start at a number taken from the clock and then rise
 * with the position. That number grows faster than any log, so it exceeds every id issued earlier,
 * also in a history that was lost. Before the first epoch, an id equals its position.
 */
public final class RecordIds implements BrokerComponent {
  /** Stands for an id that this history has not issued. It is beyond every log. */
  public static final long NO_POSITION = Long.MAX_VALUE / 2;

  private static final String SECTION = "record-ids";
  private static final long ORIGIN_MS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  /** One gigabyte of log a second. */
  private static final long IDS_PER_MS = 1_000_000;

  /** Clients parse at most 18 digits. This is reached in 2054, and leaves 100 PB of log. */
  private static final long MAX_CLOCK_ID = 900_000_000_000_000_000L;

  /** Clocks that trail the ids by more than a minute cannot tell two restores apart. */
  private static final long MAX_CLOCK_DEFICIT = TimeUnit.MINUTES.toMillis(1) * IDS_PER_MS;

  private static final long MAX_RANDOM_SKIP = 1L << 42;
  private static final long MAX_CLOCK_LEAD_MS = TimeUnit.DAYS.toMillis(7);

  private final ReplicatedLog log;
  private final Proposer proposer;
  private final Dispatcher dispatcher;
  private final Clock clock;
  private final RandomGenerator random;
  private final List<LongConsumer> restoreListeners = new ArrayList<>();

  /** The first position and the first id of each epoch; both ascend. */
  private long[] firstPositions = {0};

  private long[] firstIds = {0};
  private long restoreGeneration;

  /** The highest id that a witness has reported to this replica. It is not replicated. */
  private long witnessedId;

  /** Where the epoch begins that this leader has proposed, until it is applied. */
  private long pendingPosition = NO_POSITION;

  public RecordIds(
      Checkpoint checkpoint,
      ReplicatedLog log,
      Proposer proposer,
      Dispatcher dispatcher,
      BrokerEnvironment environment) {
    this.log = log;
    this.proposer = proposer;
    this.dispatcher = dispatcher;
    this.clock = environment.clock();
    this.random = environment.random();
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      restoreGeneration = section.readLong();
      firstPositions = new long[Wire.readCount(section)];
      firstIds = new long[firstPositions.length];
      for (int epoch = 0; epoch < firstIds.length; epoch++) {
        firstPositions[epoch] = section.readLong();
        firstIds[epoch] = section.readLong();
      }
    }
    dispatcher.registerCommandHandler(CommandType.BEGIN_ID_EPOCH, this::applyEpoch);
  }

  /** Returns the id of an applied position. A negative one, which stands for none, is unchanged. */
  public long toId(long position) {
    int epoch = findEpoch(firstPositions, position);
    return position - firstPositions[epoch] + firstIds[epoch];
  }

  /** The inverse of {@link #toId}; returns {@link #NO_POSITION} for an id between two epochs. */
  public long toPosition(long id) {
    int epoch = findEpoch(firstIds, id);
    long position = id - firstIds[epoch] + firstPositions[epoch];
    return position < (epoch + 1 < firstIds.length ? firstPositions[epoch + 1] : pendingPosition)
        ? position
        : NO_POSITION;
  }

  /** Returns the ids of the applied log. */
  public RecordIdRanges describeRanges() {
    return new RecordIdRanges(
        IntStream.range(0, firstIds.length)
            .mapToObj(epoch -> new RecordIdRanges.Epoch(firstPositions[epoch], firstIds[epoch]))
            .toList(),
        log.getAppliedPosition());
  }

  /**
   * Registers {@code listener} for the first command after the group may have lost committed
   * entries. It runs during apply, and receives an id above all that were issued before.
   */
  public void addRestoreListener(LongConsumer listener) {
    restoreListeners.add(listener);
  }

  /** Returns the lowest id of an epoch that begins at {@code timeMs}. */
  public static long computeClockId(long timeMs) {
    return Math.clamp(timeMs - ORIGIN_MS, 0, MAX_CLOCK_ID / IDS_PER_MS) * IDS_PER_MS;
  }

  /** Returns the restore generation of the applied state. */
  public long getRestoreGeneration() {
    return restoreGeneration;
  }

  /** Makes the epochs that this replica begins exceed {@code id}, which may have been lost. */
  public void recordWitnessedId(long id) {
    witnessedId = Math.max(witnessedId, id);
  }

  /** Returns whether the restore listeners are about to run. */
  public boolean isRestorePending() {
    return log.getFormatVersion() >= FormatVersion.V2
        && log.getRestoreGeneration() > restoreGeneration;
  }

  /** Must run before any other component proposes a command. */
  @Override
  public void onLeadershipGained() {
    if (log.getFormatVersion() >= FormatVersion.V2) {
      long minId = computeMinId();
      pendingPosition =
          proposer.proposeCommand(
              CommandType.BEGIN_ID_EPOCH,
              target -> target.writeLong(minId).writeLong(log.getRestoreGeneration()));
    }
  }

  @Override
  public void onFormatVersionRaised(int formatVersion) {
    if (formatVersion == FormatVersion.V2 && log.isLeader()) {
      onLeadershipGained();
    }
  }

  @Override
  public void onLeadershipLost() {
    pendingPosition = NO_POSITION;
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    if (firstIds.length > 1) {
      ByteBuf section = Unpooled.buffer().writeLong(restoreGeneration);
      Wire.writeVarInt(section, firstIds.length);
      for (int epoch = 0; epoch < firstIds.length; epoch++) {
        section.writeLong(firstPositions[epoch]).writeLong(firstIds[epoch]);
      }
      builder.addSection(SECTION, section);
    }
  }

  private long computeMinId() {
    // A clock that is behind can repeat ids, whereas one that is ahead only uses them up.
    long timeMs = clock.getWallTimeMs();
    long majorityTimeMs = log.getMajorityWallTimeMs();
    if (majorityTimeMs != Long.MIN_VALUE) {
      timeMs = Math.clamp(timeMs, majorityTimeMs, majorityTimeMs + MAX_CLOCK_LEAD_MS);
    }
    long clockId = computeClockId(timeMs);
    long lastId = Math.max(toId(dispatcher.getCommandPosition()), firstIds[firstIds.length - 1]);
    if (witnessedId > Math.max(lastId, clockId)) {
      // The clocks are behind a lost history, which may have continued after the witness's report.
      return witnessedId + MAX_CLOCK_DEFICIT + random.nextLong(MAX_RANDOM_SKIP);
    }
    return lastId - clockId > MAX_CLOCK_DEFICIT || clockId == 0 || clockId == MAX_CLOCK_ID
        ? Math.max(lastId, clockId) + random.nextLong(MAX_RANDOM_SKIP)
        : clockId;
  }

  private boolean applyEpoch(Command command) {
    long firstId = Math.max(command.body().readLong(), toId(command.position()));
    firstPositions = append(firstPositions, command.position());
    firstIds = append(firstIds, firstId);
    if (command.position() == pendingPosition) {
      pendingPosition = NO_POSITION;
    }
    long generation = command.body().readLong();
    if (generation > restoreGeneration) {
      restoreGeneration = generation;
      restoreListeners.forEach(listener -> listener.accept(firstId));
    }
    return true;
  }

  /** Returns the last epoch whose start is at most {@code value}, or else the first. */
  private static int findEpoch(long[] starts, long value) {
    int last = starts.length - 1;
    if (value >= starts[last]) {
      return last;
    }
    int index = Arrays.binarySearch(starts, value);
    return Math.max(0, index >= 0 ? index : -index - 2);
  }

  private static long[] append(long[] values, long value) {
    long[] extended = Arrays.copyOf(values, values.length + 1);
    extended[values.length] = value;
    return extended;
  }
}
