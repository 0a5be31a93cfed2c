package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Transaction;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.transaction.GrantCheckCreditsRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Removes the only group from which a producer of release 0.3.0 accepts a transaction's checks. */
class RemovalCheckScenarioTest {
  private final SplitTopic split = new SplitTopic(2);
  private final Scenario scenario = split.scenario;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalWaitsForTheDecisionOrTheEndOfTheOldProducer(boolean commits) {
    Transaction transaction = split.prepareTransaction("created");
    split.callLeader(
        split.sourceGroupId,
        FrameType.GRANT_CHECK_CREDITS,
        new GrantCheckCreditsRequest("checkout", 1, /* readsOrigins= */ false));

    split.splitOrMove(/* isMove= */ true);
    scenario.runForMs(15_000);

    assertThat(scenario.cluster.listRemovedGroupIds()).as("removed groups").isEmpty();
    assertThat(scenario.awaitResult(split.admin.getGrowth().describeGrowthAsync()).waits())
        .extracting(GrowthWait::cause)
        .containsExactly(GrowthWait.Cause.OPEN_TRANSACTIONS);
    if (commits) {
      scenario.awaitResult(transaction.commitAsync());
    }
    scenario.runForMs(commits ? 3000 : 20_000);
    assertThat(scenario.cluster.listRemovedGroupIds()).containsExactly(split.sourceGroupId);
  }
}
