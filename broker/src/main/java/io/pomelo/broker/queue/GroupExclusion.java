package io.pomelo.broker.queue;

import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ExcludedGroupDescription;
import io.pomelo.protocol.inspection.GroupContents;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Whether a restored controller continues without this group. Such a group keeps its messages and
 * refuses all requests but the reads of an adoption, because no consumer of the cluster would get
 * what it acknowledges.
 */
public final class GroupExclusion implements BrokerComponent {
  private static final String SECTION = "group-exclusion";

  private static final Set<FrameType> ADOPTION_READS =
      EnumSet.of(
          FrameType.DESCRIBE_EXCLUDED_GROUP,
          FrameType.LIST_SUBSCRIPTIONS,
          FrameType.DESCRIBE_QUEUES,
          FrameType.FIND_MESSAGES,
          // The history of a moved queue may be in another excluded group.
          FrameType.READ_HISTORY_INDEX,
          FrameType.READ_HISTORY_MESSAGES,
          FrameType.FIND_HISTORY_OFFSET);

  private final BrokerContext context;
  private final Supplier<ClusterMetadata> metadataSupplier;
  private boolean isCommitted;

  /** Precedes the commit on the leader, and is the only state below format version 3. */
  private boolean isKnownToLeader;

  GroupExclusion(BrokerContext context, Checkpoint checkpoint, Supplier<ClusterMetadata> metadata) {
    this.context = context;
    metadataSupplier = metadata;
    isCommitted = checkpoint.getSection(SECTION) != null;
  }

  /** Returns whether an excluded group answers {@code type}. */
  public static boolean isAdoptionRead(FrameType type) {
    return ADOPTION_READS.contains(type);
  }

  /** Answers DESCRIBE_EXCLUDED_GROUP, which a group of the cluster does too. */
  public ExcludedGroupDescription describeGroup(
      boolean excludes,
      List<GroupContents.QueuePrefix> prefixes,
      long lastHandoverPosition,
      long ownershipVersion) {
    ClusterMetadata metadata = metadataSupplier.get();
    int groupId = context.groupId();
    GroupMetadata group = metadata.getTopology().findGroup(groupId);
    if (group == null) {
      throw new PomeloException(ErrorCode.GROUP_NOT_FOUND, "group " + groupId + " has no queues");
    }
    if (excludes) {
      proposeExclusion();
    }
    return new ExcludedGroupDescription(
        metadata.getClusterId(),
        group,
        isCommitted,
        metadata.streamTopics().filter(topic -> !topic.listRanges(groupId).isEmpty()).toList(),
        new GroupContents(
            context.recordIds().describeRanges(),
            metadata.getVersion(),
            metadata.getSubscriptions(),
            prefixes,
            lastHandoverPosition,
            ownershipVersion,
            metadata.getAttributes()));
  }

  public boolean isExcluded() {
    return isCommitted || isKnownToLeader;
  }

  /** Excludes the group until it applies current metadata, if this replica leads. */
  public void proposeExclusion() {
    if (context.log().isLeader()) {
      isKnownToLeader = true;
      if (!isCommitted && context.log().getFormatVersion() >= FormatVersion.V3) {
        context.proposer().proposeCommand(CommandType.UPDATE_METADATA, Encodable.EMPTY);
      }
    }
  }

  void applyExclusion(boolean isExcluded) {
    isCommitted = isExcluded;
    isKnownToLeader = false;
  }

  /** Throws the retryable REPLICA_UNAVAILABLE while the group is excluded. */
  public void checkNotExcluded() {
    if (isExcluded()) {
      throw createRefusal();
    }
  }

  public PomeloException createRefusal() {
    return new PomeloException(ErrorCode.REPLICA_UNAVAILABLE, describeCause());
  }

  @Override
  public void onLeadershipLost() {
    isKnownToLeader = false;
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    if (isCommitted) {
      builder.addSection(SECTION, Unpooled.buffer());
    }
  }

  @Override
  public void collectHealthIssues(List<HealthIssue> issues) {
    if (isExcluded()) {
      issues.add(
          new HealthIssue(
              HealthCause.DATA_LOST,
              "The node refuses clients, and its messages are delivered only by 'pomelo cluster adopt-group': "
                  + describeCause()));
    }
  }

  private String describeCause() {
    return "the controller was restored to a state that lacks group " + context.groupId();
  }
}
