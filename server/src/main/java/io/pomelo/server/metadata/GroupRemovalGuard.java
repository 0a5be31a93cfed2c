package io.pomelo.server.metadata;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.Topology;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes metadata updates to a broker group, except one that would delete its messages by omitting
 * it. A removal first drains the group, so only a controller that has lost the group sends that.
 * The group is then excluded: it serves no client until a controller knows it again.
 */
public final class GroupRemovalGuard implements Consumer<MetadataUpdate> {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupRemovalGuard.class);

  private final int groupId;
  private final Supplier<ClusterMetadata> appliedMetadata;
  private final Consumer<MetadataUpdate> updateListener;
  private final BooleanSupplier isExcluded;
  private final Runnable exclusionListener;

  public GroupRemovalGuard(
      int groupId,
      Supplier<ClusterMetadata> appliedMetadata,
      Consumer<MetadataUpdate> updateListener,
      BooleanSupplier isExcluded,
      Runnable exclusionListener) {
    this.groupId = groupId;
    this.appliedMetadata = appliedMetadata;
    this.updateListener = updateListener;
    this.isExcluded = isExcluded;
    this.exclusionListener = exclusionListener;
  }

  @Override
  public void accept(MetadataUpdate update) {
    if (isGroupLost(update)) {
      excludeGroup();
    } else {
      updateListener.accept(update);
    }
  }

  public void excludeGroup() {
    if (!isExcluded.getAsBoolean()) {
      LOGGER.error(
          "Group {} keeps its messages, and refuses clients: the controller was restored to a state that lacks the group",
          groupId);
    }
    exclusionListener.run();
  }

  /**
   * Ends an exclusion if the controller has since copied the group's version from another group.
   */
  void onControllerResponse(MetadataUpdate update) {
    if (isExcluded.getAsBoolean() && update.version() == appliedMetadata.get().getVersion()) {
      updateListener.accept(update);
    }
  }

  private boolean isGroupLost(MetadataUpdate update) {
    ClusterMetadata applied = appliedMetadata.get();
    return RestoreGeneration.getGeneration(update.version())
            != RestoreGeneration.getGeneration(applied.getVersion())
        && isGroupLost(groupId, applied, update.topology());
  }

  /** {@code topology} is of another restore generation than {@code applied}. */
  static boolean isGroupLost(int groupId, ClusterMetadata applied, @Nullable Topology topology) {
    GroupMetadata group = applied.getTopology().findGroup(groupId);
    if (group == null || topology == null) {
      return false;
    }
    GroupMetadata listedGroup = topology.findGroup(groupId);
    if (listedGroup != null) {
      // The restored controller may have given the id to a new group.
      return !listedGroup.initialDirectoryIds().equals(group.initialDirectoryIds());
    }
    return group.isActive()
        || applied.streamTopics().anyMatch(topic -> !topic.listRanges(groupId).isEmpty());
  }
}
