package io.pomelo.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeterminismTest {
  private static final int SEED_COUNT = 8;

  @Test
  void seedPrintsTheSameTraceTwice() {
    String trace = captureTrace(1);

    assertThat(trace).contains("leads term", " begins, for ", "all nodes have stopped");
    assertThat(captureTrace(1)).isEqualTo(trace);
  }

  @Test
  void messagesAndIoCallsDoNotDependOnOtherThreads() throws InterruptedException {
    List<Long> hashes = collectTraceHashes(1);

    assertThat(hashes).hasSize(SEED_COUNT).doesNotHaveDuplicates();
    assertThat(collectTraceHashes(3)).isEqualTo(hashes);
  }

  private static String captureTrace(long seed) {
    StringWriter trace = new StringWriter();
    Simulation.runSeed(seed, new PrintWriter(trace));
    return trace.toString();
  }

  private static List<Long> collectTraceHashes(int threadCount) throws InterruptedException {
    List<Long> hashes = new ArrayList<>();
    SeedSweep.runSeeds(
        0,
        SEED_COUNT,
        threadCount,
        seed -> Simulation.runSeed(seed, null),
        result -> hashes.add(result.traceHash()));
    return hashes;
  }
}
