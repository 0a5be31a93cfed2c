package io.pomelo.raft.machine;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.frame.ErrorResponse;

/** The log of a state machine that belongs to no running replica, and therefore never leads. */
public final class DetachedLog implements ReplicatedLog {
  private int formatVersion;

  public DetachedLog(int formatVersion) {
    this.formatVersion = formatVersion;
  }

  @Override
  public int getFormatVersion() {
    return formatVersion;
  }

  public void setFormatVersion(int formatVersion) {
    this.formatVersion = formatVersion;
  }

  @Override
  public boolean isLeader() {
    return false;
  }

  @Override
  public int getLeaderId() {
    return ErrorResponse.NO_LEADER;
  }

  @Override
  public long propose(int commandType, ByteBuf body) {
    throw new IllegalStateException(
        "command type " + commandType + " was proposed without a replica");
  }

  @Override
  public long getUnappliedBytes() {
    return 0;
  }

  @Override
  public long getMajorityWallTimeMs() {
    return Long.MIN_VALUE;
  }

  @Override
  public boolean hasRecentLeaderContact() {
    return false;
  }

  @Override
  public boolean isRecovering() {
    return true;
  }

  @Override
  public long getApplyLagBytes() {
    return 0;
  }

  @Override
  public long getAppliedPosition() {
    return 0;
  }

  @Override
  public long getFollowerBacklogDelayMs() {
    return 0;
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
    callback.onCompleted(false);
  }
}
