package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.grpctests.latest.GrowthRun.Extension;
import io.pomelo.grpctests.latest.GrowthRun.Fault;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Checks native, Remoting and gRPC clients while the regions exchange their roles during a move.
 */
@Isolated
@Timeout(600)
class SwitchoverHistoryTest {
  @Test
  void promisesHoldThroughASwitchoverDuringAMove(@TempDir Path directory) throws Exception {
    try (GrowthRun run =
        new GrowthRun(directory, 2, Long.getLong("growth.seed", 1), Extension.STANDBY)) {
      run.startLoad(1000);
      run.removeGroup(0, Fault.SWITCH_OVER);

      assertThat(run.hasInjectedFault()).isTrue();
      assertThat(run.checkPromises().describeAnomalies(GrowthRun.VIOLATIONS::contains)).isEmpty();
    }
  }
}
