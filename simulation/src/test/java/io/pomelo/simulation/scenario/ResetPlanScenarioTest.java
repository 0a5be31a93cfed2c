package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reset is planned again if the layout changes between any two of its requests. */
class ResetPlanScenarioTest {
  private static final int PLANNER_COUNT = 8;

  private final SplitTopic split = new SplitTopic(2);
  private final Scenario scenario = split.scenario;
  private boolean isPlanning = true;

  @ParameterizedTest(name = "move: {0}")
  @ValueSource(booleans = {false, true})
  void planOfAResetToATimeSurvivesALayoutChange(boolean isMove) {
    scenario.workload.getChecker().expectSplits();
    split.createSubscription();
    split.sendBodies("1", "2", "3");
    List<CompletableFuture<ResetPlan>> lastPlans = new ArrayList<>();
    for (int index = 0; index < PLANNER_COUNT; index++) {
      lastPlans.add(repeatPlanning());
      scenario.runForMs(1);
    }

    split.splitOrMove(isMove);
    isPlanning = false;

    for (CompletableFuture<ResetPlan> plan : lastPlans) {
      assertThat(scenario.awaitResult(plan).queues()).hasSize(isMove ? 1 : 2);
    }
  }

  /** Returns the first plan that begins after {@link #isPlanning} has become false. */
  private CompletableFuture<ResetPlan> repeatPlanning() {
    boolean isLast = !isPlanning;
    CompletableFuture<ResetPlan> plan =
        split
            .admin
            .getConsumerGroups()
            .planResetAsync(SplitTopic.NAME, SplitTopic.NAME, new ResetTarget.Time(1));
    return isLast ? plan : plan.thenCompose(_ -> repeatPlanning());
  }
}
