package io.pomelo.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.chaos.FaultSequence.PlannedFault;
import io.pomelo.bench.workload.FaultKind;
import io.pomelo.bench.workload.FaultSchedule;
import io.pomelo.bench.workload.WorkloadFiles;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultSequenceTest {
  private final FaultSchedule schedule = WorkloadFiles.loadWorkload("flash-sale").faults();

  @Test
  void seedDeterminesOrderDurationsAndTargets() {
    assertThat(drawRound(7)).isEqualTo(drawRound(7));
    assertThat(drawRound(7).stream().map(PlannedFault::step))
        .isNotEqualTo(drawRound(8).stream().map(PlannedFault::step).toList());
  }

  @Test
  void defaultRoundHasEachStepOnceAndEveryKind() {
    List<PlannedFault> round = drawRound(1);

    assertThat(round).map(PlannedFault::step).containsExactlyInAnyOrderElementsOf(schedule.steps());
    assertThat(round).map(fault -> fault.step().kind()).contains(FaultKind.values());
    assertThat(round)
        .allSatisfy(
            fault ->
                assertThat(fault.duration())
                    .isBetween(fault.step().minDuration(), fault.step().maxDuration()));
  }

  private List<PlannedFault> drawRound(long seed) {
    return Stream.generate(new FaultSequence(schedule, seed)::drawFault)
        .limit(schedule.steps().size())
        .toList();
  }
}
