package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.grpctests.latest.GrowthRun.Extension;
import io.pomelo.grpctests.latest.GrowthRun.Fault;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Checks what native, Remoting and gRPC clients send and receive during splits and moves. The
 * system properties {@code growth.seed}, {@code growth.fault} and {@code growth.addsGroup} select
 * other histories.
 */
@Isolated
@Timeout(600)
@EnabledOnOs(OS.LINUX)
class GrowthHistoryTest {
  private static final long SEED = Long.getLong("growth.seed", 1);
  private static final int BACKLOG_COUNT = 1000;

  @Test
  void promisesHoldWhileQueuesAreSplitAndAGroupIsRemovedDuringAFault(@TempDir Path directory)
      throws Exception {
    Fault fault = Fault.valueOf(System.getProperty("growth.fault", "KILL_SOURCE_LEADER"));
    Extension extension =
        fault == Fault.PARTITION_GROUPS ? Extension.PARTITION_PROXY : Extension.NONE;
    try (GrowthRun run = new GrowthRun(directory, 2, SEED, extension)) {
      run.startLoad(BACKLOG_COUNT);
      run.splitQueues("orders", 3);
      run.resetGroup("orders");
      run.removeGroup(0, fault);
      if (Boolean.getBoolean("growth.addsGroup")) {
        run.addGroup(fault);
      }
      run.splitQueues("small", 2);
      run.resetGroup("small");

      assertThat(run.checkPromises().describeAnomalies(GrowthRun.VIOLATIONS::contains)).isEmpty();
    }
  }
}
