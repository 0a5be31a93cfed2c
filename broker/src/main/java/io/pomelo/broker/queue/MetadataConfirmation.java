package io.pomelo.broker.queue;

import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Whether the group may have lost metadata in a restore or a promotion. It may then have forgotten
 * a handover, and so must not serve until the controller has no newer version.
 */
public final class MetadataConfirmation implements BrokerComponent {
  private static final String SECTION = "unconfirmed-metadata";
  private static final String VERSION_2_SECTION = "unconfirmed-metadata-2";

  private final BrokerContext context;
  private final Supplier<ClusterMetadata> appliedMetadata;

  /** Replicated from format version 3. */
  private boolean isRequired;

  /**
   * The state below format version 3. A leader of release 0.2.0 logs no confirmation, so followers
   * keep serving, and ask the controller themselves.
   */
  private boolean isRequiredByLeader;

  private boolean isProposed;
  private BooleanSupplier areMovesChecked = () -> true;

  MetadataConfirmation(
      BrokerContext context, Checkpoint checkpoint, Supplier<ClusterMetadata> appliedMetadata) {
    this.context = context;
    this.appliedMetadata = appliedMetadata;
    isRequiredByLeader = checkpoint.getSection(VERSION_2_SECTION) != null;
    isRequired = checkpoint.getSection(SECTION) != null;
    context.recordIds().addRestoreListener(_ -> requireConfirmation());
    context
        .dispatcher()
        .registerCommandHandler(
            CommandType.CONFIRM_METADATA,
            _ -> {
              applyConfirmation();
              return true;
            });
  }

  private void requireConfirmation() {
    isRequired = context.log().getFormatVersion() >= FormatVersion.V3;
    isRequiredByLeader = !isRequired;
    isProposed = false;
  }

  void applyConfirmation() {
    isRequired = false;
    isRequiredByLeader = false;
  }

  public boolean isPending() {
    return isRequired
        || (isRequiredByLeader && context.log().isLeader())
        || context.recordIds().isRestorePending();
  }

  public boolean isRequiredByFollower() {
    return isRequiredByLeader
        && !context.log().isLeader()
        && context.log().hasRecentLeaderContact();
  }

  /** Makes the confirmation also wait for the targets of the group's pending moves. */
  public void setMoveCheck(BooleanSupplier areMovesChecked) {
    this.areMovesChecked = areMovesChecked;
  }

  /** Returns whether this replica has yet to call {@link #proposeConfirmation}. */
  public boolean needsProposal() {
    return (isPending() && !isProposed && areMovesChecked.getAsBoolean()) || isRequiredByFollower();
  }

  /**
   * Records that the controller has no version above the applied one: a leader for its group, and a
   * follower for itself.
   */
  public void proposeConfirmation() {
    if (!context.log().isLeader()) {
      isRequiredByLeader = false;
    } else if (needsProposal()) {
      isProposed = true;
      if (context.log().getFormatVersion() >= FormatVersion.V3) {
        context.proposer().proposeCommand(CommandType.CONFIRM_METADATA, Encodable.EMPTY);
      } else {
        // An update without changes has no effect on a replica of release 0.2.0.
        ClusterMetadata metadata = appliedMetadata.get();
        context
            .proposer()
            .proposeCommand(
                CommandType.UPDATE_METADATA, metadata.getUpdateSince(metadata.getVersion()));
      }
    }
  }

  /** Throws the retryable REPLICA_UNAVAILABLE while the confirmation is pending. */
  public void checkConfirmed() {
    if (isPending()) {
      throw new PomeloException(ErrorCode.REPLICA_UNAVAILABLE, describeCause());
    }
  }

  @Override
  public void onLeadershipLost() {
    isProposed = false;
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    if (isRequired || isRequiredByLeader) {
      builder.addSection(isRequired ? SECTION : VERSION_2_SECTION, Unpooled.buffer());
    }
  }

  @Override
  public void collectHealthIssues(List<HealthIssue> issues) {
    if (isPending()) {
      issues.add(
          new HealthIssue(
              HealthCause.REPLICA_RECOVERING, "The node refuses clients: " + describeCause()));
    }
  }

  private String describeCause() {
    return "group "
        + context.groupId()
        + " was restored or promoted, and waits for "
        + (areMovesChecked.getAsBoolean()
            ? "the controller to confirm its metadata"
            : "the targets of its pending moves to confirm that it still owns their shards");
  }
}
