package io.pomelo.compatibility;

import static io.pomelo.compatibility.RecordedGroup.Kind.CONCURRENT;
import static io.pomelo.compatibility.RecordedGroup.Kind.LITE_PULL;
import static io.pomelo.compatibility.RecordedGroup.Kind.NATIVE;
import static io.pomelo.compatibility.RecordedGroup.Kind.ORDERLY;
import static io.pomelo.compatibility.RecordedGroup.Kind.PULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.compatibility.PositionRun.Event;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * {@code -Dhistory.rounds} and {@code -Dhistory.seed} select other runs; see {@link PositionRun}.
 */
@Isolated
@Timeout(1800)
class PositionHistoryTest {
  private static final String ROUNDS =
      System.getProperty(
          "history.rounds", "RESET,RECONNECT,KILL_LEADER/DEAD_LETTER,RESTART_MEMBER,RESET");

  @Test
  void consumersSkipNothingAndReplayKeysWithoutGaps(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "the scenario needs Pomelo");
    try (PositionRun run =
        new PositionRun(
            directory,
            Long.getLong("history.seed", 1),
            Scenario.TIMEOUT,
            List.of(
                List.of(ORDERLY),
                List.of(CONCURRENT),
                List.of(LITE_PULL),
                List.of(PULL),
                List.of(NATIVE, ORDERLY),
                List.of(NATIVE, LITE_PULL),
                List.of(NATIVE, CONCURRENT, NATIVE, PULL)))) {
      run.startConsumers();
      for (String round : ROUNDS.split("/", -1)) {
        run.runRound(Arrays.stream(round.split(",", -1)).map(Event::valueOf).toList());
      }
      assertThat(run.getViolations()).isEmpty();
    }
  }
}
