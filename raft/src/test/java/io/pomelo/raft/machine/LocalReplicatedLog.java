package io.pomelo.raft.machine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.log.CachedRange;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A log without peers or disk, whose commands commit when a test says so. */
public final class LocalReplicatedLog implements ReplicatedLog {
  private record LoggedCommand(int type, ByteBuf body, long position, long timestampMs) {}

  private static final int FIRST_POSITION = 4096;
  private static final int COMMAND_OVERHEAD = 8;

  private final Clock clock;
  private final NavigableMap<Long, LoggedCommand> commands = new TreeMap<>();
  private final ArrayDeque<ConfirmationCallback> confirmations = new ArrayDeque<>();
  private long endPosition = FIRST_POSITION;
  private long appliedPosition = FIRST_POSITION;
  private int formatVersion = FormatVersion.CURRENT;
  private long restoreGeneration;
  private long standbyPosition = Long.MAX_VALUE;
  private long standbyLagMs;
  private int nodeId;
  private boolean leader;
  private boolean leaderContact = true;
  private double pacingShare;
  private long applyLagBytes;
  private long followerBacklogDelayMs;
  private long majorityClockOffsetMs;

  public LocalReplicatedLog(Clock clock) {
    this.clock = clock;
  }

  @Override
  public boolean isLeader() {
    return leader;
  }

  @Override
  public int getLeaderId() {
    return leader ? nodeId : -1;
  }

  @Override
  public double getPacingShare() {
    return pacingShare;
  }

  public void setPacingShare(double pacingShare) {
    this.pacingShare = pacingShare;
  }

  public void setNodeId(int nodeId) {
    this.nodeId = nodeId;
  }

  @Override
  public long propose(int commandType, ByteBuf body) {
    if (!leader) {
      throw new IllegalStateException("a follower proposed command type " + commandType);
    }
    long position = endPosition;
    commands.put(
        position,
        new LoggedCommand(
            commandType, Unpooled.copiedBuffer(body), position, clock.getWallTimeMs()));
    endPosition += body.readableBytes() + COMMAND_OVERHEAD;
    return position;
  }

  @Override
  public long getUnappliedBytes() {
    return endPosition - appliedPosition;
  }

  @Override
  public long getMajorityWallTimeMs() {
    return clock.getWallTimeMs() + majorityClockOffsetMs;
  }

  @Override
  public boolean hasRecentLeaderContact() {
    return leaderContact;
  }

  @Override
  public long getApplyLagBytes() {
    return applyLagBytes;
  }

  @Override
  public long getCheckpointBytes() {
    return 0;
  }

  @Override
  public boolean isMajorityDiskFull() {
    return false;
  }

  @Override
  public void confirmLeadership(ConfirmationCallback callback) {
    confirmations.add(callback);
  }

  /** Applies commands until one stalls, runs confirmations, and returns whether anything ran. */
  public boolean applyCommands(StateMachine machine) {
    long startPosition = appliedPosition;
    while (appliedPosition < endPosition) {
      LoggedCommand command = commands.get(appliedPosition);
      // The leading byte exposes code that assumes a reader index of 0.
      ByteBuf body = Unpooled.buffer().writeByte(0).writeBytes(command.body().slice()).skipBytes(1);
      if (!machine.apply(command.type(), body, command.position(), command.timestampMs())) {
        break;
      }
      appliedPosition += command.body().readableBytes() + COMMAND_OVERHEAD;
    }
    boolean progressed = appliedPosition > startPosition || !confirmations.isEmpty();
    while (!confirmations.isEmpty()) {
      confirmations.remove().onCompleted(leader);
    }
    return progressed;
  }

  /** Changes the role and notifies {@code machine}. */
  public void setLeader(StateMachine machine, boolean leader) {
    if (this.leader != leader) {
      this.leader = leader;
      if (leader) {
        machine.onLeadershipGained();
      } else {
        machine.onLeadershipLost();
      }
    }
  }

  /** Discards unapplied commands, as a new leader's truncation does. */
  public void truncateUnapplied() {
    commands.tailMap(appliedPosition).clear();
    endPosition = appliedPosition;
  }

  @Override
  public long getFollowerBacklogDelayMs() {
    return followerBacklogDelayMs;
  }

  public void setFollowerBacklogDelayMs(long followerBacklogDelayMs) {
    this.followerBacklogDelayMs = followerBacklogDelayMs;
  }

  @Override
  public long getAppliedPosition() {
    return appliedPosition;
  }

  public long getEndPosition() {
    return endPosition;
  }

  /** Replays from an earlier {@link #getAppliedPosition}, as a restart from a checkpoint does. */
  public void rewindTo(long position) {
    appliedPosition = position;
  }

  /** Returns {@code size} bytes at {@code position}, which lie within one command. */
  public ByteBuf readBytes(long position, int size) {
    LoggedCommand command = commands.floorEntry(position).getValue();
    return command.body().slice((int) (position - command.position()), size);
  }

  public CachedRange getCommandRange(long position) {
    LoggedCommand command = commands.floorEntry(position).getValue();
    return new CachedRange(command.body(), 0, command.position(), command.body().capacity());
  }

  /** Returns whether {@code size} bytes at {@code position} lie within one command's body. */
  public boolean hasBytes(long position, int size) {
    var entry = commands.floorEntry(position);
    return entry != null && position - entry.getKey() <= entry.getValue().body().capacity() - size;
  }

  @Override
  public long getRestoreGeneration() {
    return restoreGeneration;
  }

  @Override
  public long getStandbyPosition() {
    return standbyPosition;
  }

  public void setStandbyPosition(long standbyPosition) {
    this.standbyPosition = standbyPosition;
  }

  @Override
  public long getStandbyLagMs() {
    return standbyLagMs;
  }

  public void setStandbyLagMs(long standbyLagMs) {
    this.standbyLagMs = standbyLagMs;
  }

  public void setRestoreGeneration(long restoreGeneration) {
    this.restoreGeneration = restoreGeneration;
  }

  public void setLeaderContact(boolean leaderContact) {
    this.leaderContact = leaderContact;
  }

  public void setApplyLagBytes(long applyLagBytes) {
    this.applyLagBytes = applyLagBytes;
  }

  /** Sets the majority's wall time relative to this replica's. */
  public void setMajorityClockOffsetMs(long offsetMs) {
    majorityClockOffsetMs = offsetMs;
  }

  @Override
  public boolean isRecovering() {
    return false;
  }

  @Override
  public int getFormatVersion() {
    return formatVersion;
  }

  /** Sets the version of the state that a machine is about to be created from. */
  public void setFormatVersion(int formatVersion) {
    this.formatVersion = formatVersion;
  }

  /** Moves to the current version after the last applied command, and notifies {@code machine}. */
  public void raiseFormatVersion(StateMachine machine) {
    while (formatVersion < FormatVersion.CURRENT) {
      machine.onFormatVersionRaised(++formatVersion);
    }
  }
}
