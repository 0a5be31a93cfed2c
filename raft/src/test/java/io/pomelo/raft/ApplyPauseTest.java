package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.raft.export.ApplyPause;
import org.junit.jupiter.api.Test;

class ApplyPauseTest extends ThreeNodeTestBase {
  @Test
  void leaderAppliesNothingUntilThePauseEnds() {
    ApplyPause pause = leader.getReplica().getApplyPause();
    long position = leader.getStatus().appliedPosition();

    pause.beginPause(1, 500);

    group.runWhileChecking(
        "nothing is applied", 400, () -> leader.getStatus().appliedPosition() == position);
    assertThatThrownBy(() -> pause.beginPause(2, 500)).hasMessageContaining("another backup");
    assertThatThrownBy(() -> pause.endPause(2)).hasMessageContaining("pause ended");
    pause.endPause(1);
    group.runUntil("apply continues", 50, () -> leader.getStatus().appliedPosition() > position);
  }

  @Test
  void pauseEndsWithItsTimeoutOrItsTerm() {
    ApplyPause pause = leader.getReplica().getApplyPause();

    pause.beginPause(1, 100);
    group.runFor(200);
    assertThatThrownBy(() -> pause.endPause(1)).hasMessageContaining("pause ended");

    pause.beginPause(2, ApplyPause.MAX_TIMEOUT_MS);
    assertThat(transferLeadership(follower.getNodeId())).isTrue();
    assertThatThrownBy(() -> pause.endPause(2)).hasMessageContaining("pause ended");
    fixture.assertConvergence();
  }
}
