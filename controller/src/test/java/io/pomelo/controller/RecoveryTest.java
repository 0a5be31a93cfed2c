package io.pomelo.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.move.MoveReport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A controller after a restore or a promotion. */
class RecoveryTest {
  private ControllerFixture fixture = new ControllerFixture(1);

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
  void promotedControllerCanRemoveAGroupThatNoLongerExists(int formatVersion) {
    fixture =
        formatVersion == FormatVersion.V4
            ? ControllerFixture.createWithShards(2)
            : new ControllerFixture(2);
    fixture.log.setFormatVersion(formatVersion);
    fixture.createTopic("orders", 8);
    promoteController();
    assertThatThrownBy(() -> fixture.abandonGroup(1)).hasMessageContaining("groups [0, 1]");
    fixture.synchronizeGroup(0, 1);
    assertThatThrownBy(() -> fixture.abandonGroup(0)).hasMessageContaining("cannot be abandoned");

    fixture.abandonGroup(1);

    ClusterMetadata metadata = fixture.getMetadata();
    assertThat(RestoreGeneration.getGeneration(metadata.getVersion())).isEqualTo(1);
    assertThat(metadata.getGroups()).hasSize(1);
    assertThat(metadata.getTopic("orders").listGroupIds()).containsExactly(0);
    assertThat(metadata.getTopic("orders").getQueueCount()).isEqualTo(8);
    fixture.createTopic("stock", 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void moveEndsWhenItsSourceOrTargetIsAbandoned(int lostGroupId) {
    beginMoveFromGroup1ToGroup2();
    promoteController();
    fixture.synchronizeGroup(0, 1);
    fixture.synchronizeGroup(3 - lostGroupId, 1);

    fixture.abandonGroup(lostGroupId);
    fixture.sourceStage = MoveReport.Stage.HANDED_OVER;
    fixture.finishMoves();

    assertThat(fixture.getMetadata().getTopic("orders").listGroupIds()).doesNotContain(lostGroupId);
    assertThat(fixture.getMetadata().getShards().shards())
        .noneMatch(shard -> shard.groupId() == lostGroupId);
  }

  @Test
  void restoreCancelsAPendingMoveAndBeginsItAgain() {
    long moveId = beginMoveFromGroup1ToGroup2();
    promoteController();
    fixture.runRound();

    fixture.recoverMetadata(fixture.getMetadata().getTopology());

    assertThat(fixture.getMetadata().getShards().moves())
        .extracting(ShardMove::state)
        .containsOnly(ShardMove.State.CANCELLING);
    fixture.runUntil(
        () ->
            fixture.getMetadata().getShards().moves().stream()
                .anyMatch(move -> move.moveId() > moveId && move.sourceGroupId() == 1));
  }

  @Test
  void promotedControllerAwaitsAnUnknownGroupWithNewerMetadata() {
    fixture.log.setRestoreGeneration(1);
    fixture.synchronizeGroup(0, 1);
    fixture.synchronizeGroup(1, 2);

    assertThatThrownBy(() -> fixture.createTopic("orders", 1))
        .hasMessageContaining("waits for the metadata of groups [1]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotedControllerKeepsAGroupAndASpareThatOnlyThePlanLists(boolean hasNewAddresses) {
    ControllerFixture lost = new ControllerFixture(1);
    lost.addGroup(1);
    Topology added = lost.getMetadata().getTopology();
    NodeMetadata spare = new NodeMetadata(9, NodeMetadata.NO_GROUP, "spare:7400", "spare:7401");
    Topology planned =
        new Topology(
            hasNewAddresses ? RestoreGeneration.getFirstValue(1) : added.version() + 1,
            Stream.concat(added.nodes().stream(), Stream.of(spare)).toList(),
            added.groups(),
            added.controllerNodeIds());
    fixture.log.setRestoreGeneration(2);
    fixture.recoverMetadata(planned);
    fixture.synchronizeGroup(0, 1);
    fixture.synchronizeGroup(1, 1);

    fixture.recoverMetadata(planned);

    Topology published = fixture.getMetadata().getTopology();
    assertThat(RestoreGeneration.getGeneration(published.version())).isEqualTo(2);
    assertThat(published.groups()).isEqualTo(planned.groups());
    assertThat(published.nodes()).isEqualTo(planned.nodes());
  }

  @Test
  void restoredControllerRefusesAndDoesNotAwaitAGroupThatItsPlanLacks() {
    fixture.log.setRestoreGeneration(2);
    Topology backup = fixture.initialMetadata.getTopology();
    Topology planned =
        new Topology(
            RestoreGeneration.getFirstValue(1),
            backup.nodes(),
            backup.groups(),
            backup.controllerNodeIds());
    fixture.recoverMetadata(planned);

    assertThatThrownBy(() -> fixture.synchronizeGroup(1, 5)).hasMessageContaining("has no group 1");
    fixture.synchronizeGroup(0, 1);
    fixture.recoverMetadata(planned);
    fixture.createTopic("orders", 1);
  }

  @Test
  void reportOfAnEarlierGenerationDoesNotReplaceThatOfAGroupWithTheSameId() {
    fixture.log.setRestoreGeneration(1);
    fixture.synchronizeGroup(0, 1);
    fixture.recoverMetadata(fixture.initialMetadata.getTopology());
    fixture.addGroup(1);
    long version = fixture.getMetadata().getVersion();
    fixture.synchronizeGroup(1, version);

    fixture.givenUpQueueCount = 1;
    fixture.synchronizeGroup(1, 5);

    assertThat(fixture.describeGrowth().waits()).noneMatch(wait -> wait.groupId() == 1);
  }

  private void promoteController() {
    fixture.restartFromCheckpoint();
    fixture.log.setRestoreGeneration(1);
    fixture.recoverMetadata(fixture.getMetadata().getTopology());
  }

  private long beginMoveFromGroup1ToGroup2() {
    fixture = ControllerFixture.createWithShards(2);
    fixture.createTopic("orders", 8);
    fixture.sourceStage = MoveReport.Stage.COPYING;
    fixture.addGroup(2);
    fixture.rebalanceGroups();
    fixture.runUntil(() -> fixture.getMetadata().getShards().moves().size() == 2);
    return fixture.getMetadata().getShards().moves().getLast().moveId();
  }
}
