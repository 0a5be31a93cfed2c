package io.pomelo.controller;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.Topology;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes metadata updates to a broker group, except one that would delete its messages by omitting
 * it. A removal first drains the group, so only a controller that has lost the group sends that.
 */
public final class GroupRemovalGuard implements Consumer<MetadataUpdate> {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupRemovalGuard.class);

  private final int groupId;
  private final Supplier<ClusterMetadata> appliedMetadata;
  private final Consumer<MetadataUpdate> updateListener;
  private long refusedVersion;

  public GroupRemovalGuard(
      int groupId,
      Supplier<ClusterMetadata> appliedMetadata,
      Consumer<MetadataUpdate> updateListener) {
    this.groupId = groupId;
    this.appliedMetadata = appliedMetadata;
    this.updateListener = updateListener;
  }

  @Override
  public void accept(MetadataUpdate update) {
    GroupMetadata group = appliedMetadata.get().getTopology().findGroup(groupId);
    Topology topology = update.topology();
    if (group == null
        || !group.isActive()
        || topology == null
        || topology.findGroup(groupId) != null
        || RestoreGeneration.getGeneration(update.version())
            == RestoreGeneration.getGeneration(appliedMetadata.get().getVersion())) {
      updateListener.accept(update);
    } else if (update.version() != refusedVersion) {
      refusedVersion = update.version();
      LOGGER.error(
          "Group {} keeps its messages, and refuses metadata version {}: the controller was restored to a state that lacks the group",
          groupId,
          update.version());
    }
  }
}
