package io.pomelo.raft;

import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class SlowSyncElectionTest extends ThreeNodeTestBase {
  private static final int SEED_COUNT = 5;
  private static final long TIMEOUT_SYNC_COUNT = 100;

  @ParameterizedTest
  @ValueSource(ints = {350, 700, 2000})
  void voterWithSlowSyncsElectsLeader(int syncDelayMs) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      startGroup(seed);
      follower.setSyncDelayMs(syncDelayMs);
      group.runFor(5000);
      leader.kill();
      fixture.awaitOtherLeader(leader, TIMEOUT_SYNC_COUNT * syncDelayMs);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 900})
  void groupWithOnlySlowSyncsElectsLeader(int syncDelayMs) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      startGroup(seed);
      fixture.setLoadEnabled(false);
      group.getNodes().forEach(node -> node.setSyncDelayMs(syncDelayMs));
      if (seed % 2 == 0) {
        leader.kill();
      } else {
        transferLeadership(follower.getNodeId());
      }
      group.runUntil(
          "a node leads", TIMEOUT_SYNC_COUNT * syncDelayMs, () -> group.findLeader().isPresent());
    }
  }
}
