package io.pomelo.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class GroupRemovalGuardTest {
  @Test
  void activeGroupRefusesOnlyARemovalOfAnotherRestoreGeneration() {
    NodeMetadata node = new NodeMetadata(0, 0, "a:7400", "a:7401");
    ClusterMetadata applied =
        ClusterMetadata.createInitial(
            new UUID(1, 2), List.of(node, new NodeMetadata(1, 1, "b:7400", "b:7401")), List.of(0));
    ClusterMetadata reduced =
        applied.changeTopology(List.of(node), applied.getGroups().subList(0, 1), List.of(0));
    List<Long> passedVersions = new ArrayList<>();
    GroupRemovalGuard guard =
        new GroupRemovalGuard(
            1,
            () -> applied,
            update -> passedVersions.add(update.version()),
            () -> false,
            () -> {});

    guard.accept(reduced.skipToVersion(RestoreGeneration.getFirstValue(1)).getUpdateSince(0));
    guard.accept(reduced.getUpdateSince(0));

    assertThat(passedVersions).containsExactly(reduced.getVersion());
  }

  @Test
  void groupIsExcludedIfItsIdIsReusedAndReturnsIfTheControllerHasItsVersion() {
    ClusterMetadata applied =
        ClusterMetadata.createInitial(
            new UUID(1, 2), List.of(new NodeMetadata(0, 0, "a:7400", "a:7401")), List.of(0));
    List<String> events = new ArrayList<>();
    GroupRemovalGuard guard =
        new GroupRemovalGuard(
            0,
            () -> applied,
            update -> events.add("version " + update.version()),
            () -> events.contains("exclusion"),
            () -> events.add("exclusion"));
    GroupMetadata otherGroup =
        new GroupMetadata(0, null, GroupStatus.ACTIVE, List.of(new UUID(3, 4)));

    guard.onControllerResponse(applied.getUpdateSince(1));
    guard.accept(
        applied
            .skipToVersion(RestoreGeneration.getFirstValue(1))
            .changeTopology(applied.getNodes(), List.of(otherGroup), List.of(0))
            .getUpdateSince(1));
    guard.onControllerResponse(applied.getUpdateSince(1));

    assertThat(events).containsExactly("exclusion", "version 1");
  }
}
