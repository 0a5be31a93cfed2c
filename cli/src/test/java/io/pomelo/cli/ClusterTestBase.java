package io.pomelo.cli;

import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Runs one broker group of real processes for all tests of a class. */
public abstract class ClusterTestBase {
  protected static LocalCluster cluster;

  @BeforeAll
  protected static void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.builder(directory).memoryBudget(256L << 20).diskBudget(512L << 20).start();
  }

  @AfterAll
  protected static void stopCluster() throws IOException {
    cluster.close();
  }
}
