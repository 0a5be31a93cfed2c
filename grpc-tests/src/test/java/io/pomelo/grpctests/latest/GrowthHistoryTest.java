package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.grpctests.latest.GrowthHistory.Anomaly;
import io.pomelo.grpctests.latest.GrowthRun.Fault;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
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

  /** A fault or a lost lease permits the others. The run prints them all. */
  private static final Set<Anomaly> VIOLATIONS =
      EnumSet.complementOf(
          EnumSet.of(Anomaly.DUPLICATE, Anomaly.FAILED_REQUEST, Anomaly.LATE_TIMER));

  @Test
  void promisesHoldWhileQueuesAreSplitAndAGroupIsRemovedDuringAFault(@TempDir Path directory)
      throws Exception {
    Fault fault = Fault.valueOf(System.getProperty("growth.fault", "KILL_SOURCE_LEADER"));
    try (GrowthRun run = new GrowthRun(directory, 2, SEED, fault == Fault.PARTITION_GROUPS)) {
      run.startLoad(BACKLOG_COUNT);
      run.splitQueues("orders", 3);
      run.resetGroup("orders");
      run.removeGroup(0, fault);
      if (Boolean.getBoolean("growth.addsGroup")) {
        run.addGroup(fault);
      }
      run.splitQueues("small", 2);
      run.resetGroup("small");

      assertThat(run.checkPromises().describeAnomalies(VIOLATIONS::contains)).isEmpty();
    }
  }
}
