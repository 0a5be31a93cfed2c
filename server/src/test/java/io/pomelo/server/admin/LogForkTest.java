package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.inspection.RecordIdRanges;
import io.pomelo.protocol.inspection.RecordIdRanges.Epoch;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogForkTest {
  private static final long FAILOVER_POSITION = 100_000;

  /** The new leader's first entries have 300 bytes. */
  private static final RecordIdRanges CLUSTER = createLog(FAILOVER_POSITION + 300, 9_000_000);

  /** Returns a log whose second leader has begun an epoch at {@code position}. */
  private static RecordIdRanges createLog(long position, long firstId) {
    return new RecordIdRanges(
        List.of(new Epoch(0, 0), new Epoch(200, 1_000_000), new Epoch(position, firstId)),
        position + 5000);
  }

  @Test
  void termBoundaryOfAnyReplicaIsExact() {
    assertThat(
            LogFork.findFork(
                createLog(150_000, 8_000_000), CLUSTER, 90_000, List.of(-1L, FAILOVER_POSITION)))
        .isEqualTo(LogFork.ofEntry(FAILOVER_POSITION));
  }

  @Test
  void rebuiltReplicasLeaveOnlyTheNewLeadersFirstEntriesUncertain() {
    assertThat(
            LogFork.findFork(
                createLog(150_000, 8_000_000), CLUSTER, FAILOVER_POSITION, List.of(-1L)))
        .isEqualTo(new LogFork(FAILOVER_POSITION, FAILOVER_POSITION + 300));
  }

  @Test
  void promotedLogForksAtItsPromotion() {
    assertThat(
            LogFork.findFork(
                createLog(20_000, 8_000_000),
                CLUSTER,
                FAILOVER_POSITION,
                List.of(FAILOVER_POSITION)))
        .isEqualTo(new LogFork(20_000, 20_000));
  }

  @Test
  void laterGroupWithTheSameIdSharesWhatTheFailoverRecorded() {
    RecordIdRanges other =
        new RecordIdRanges(List.of(new Epoch(0, 0), new Epoch(200, 7_000_000)), 900);

    assertThat(LogFork.findFork(CLUSTER, other, 50_000, List.of(0L)))
        .isEqualTo(LogFork.ofEntry(50_000));
  }
}
