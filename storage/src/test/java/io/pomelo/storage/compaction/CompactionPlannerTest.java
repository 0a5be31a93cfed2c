package io.pomelo.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CompactionPlannerTest {
  @Test
  void smallFileThatCannotBeMergedDoesNotUseUpThePass() {
    CompactionGoal goal =
        new CompactionGoal(
            /* startPosition= */ 200_000,
            /* requiredPosition= */ 0,
            /* endPosition= */ 200_000,
            /* copyCost= */ 1,
            /* minFreedBytes= */ 0,
            /* maxCopiedBytes= */ 10_000,
            /* maxCopiedRecords= */ 100,
            /* fileBytes= */ 40_000);
    CompactedFile smallFile = new CompactedFile(0, 0, 4_000, 4_000, 4_100);
    CompactedFile sparseFile = new CompactedFile(1, 100_000, 40_000, 40_000, 40_100);
    CompactionPlanner planner =
        new CompactionPlanner(goal, 200_000, List.of(smallFile, sparseFile), _ -> false);
    planner.visitReference(0, 4_000, 1);
    planner.visitReference(100_000, 7_000, 2);

    assertThat(planner.selectRanges(CompactionPolicy.IMMEDIATE))
        .containsExactly(new PositionRange(100_000, 200_000));
  }
}
