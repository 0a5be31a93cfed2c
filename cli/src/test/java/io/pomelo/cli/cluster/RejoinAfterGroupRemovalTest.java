package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runClusterCommand;
import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.CancelResult;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.server.admin.RegionFailover;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalRegions;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * A broker group is removed before the failover, or while the old primary's copy of it is fenced.
 */
class RejoinAfterGroupRemovalTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int TIMER_COUNT = 16;

  @TempDir Path directory;

  private Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  @AfterEach
  void stopRegions() throws IOException {
    LocalCluster.stopCluster(getClusterDirectory());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rejoinSendsNoShippedTimerThatTheNewPrimaryHasCancelled(boolean removesBeforeFailover)
      throws Exception {
    LocalCluster first =
        LocalCluster.builder(getClusterDirectory())
            .groupCount(2)
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .start();
    List<String> handles = scheduleTimers(first);
    if (removesBeforeFailover) {
      runClusterCommand(getClusterDirectory(), "remove-group", 1, "--force").parseJson();
      first = LocalCluster.open(getClusterDirectory());
    }
    LocalRegions regions = new LocalRegions(getClusterDirectory(), /* detached= */ false);
    regions.addStandby(
        FreePorts.findBasePort(6 * ClusterLayout.PORTS_PER_NODE)
            - first.getConfigs().getFirst().clientAddress().port());
    regions.createAdmin().awaitCopies(TIMEOUT);
    first.killNodes(first.listNodeIds());
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> RegionFailover.prepareFailover(regions.createAdmin().fetchView()),
            Objects::nonNull)
        .failOver(TIMEOUT);
    try (PomeloClient client = openClient(regions.openSecondRegion());
        Producer producer = client.newProducer()) {
      assertThat(handles.stream().map(producer::cancelTimer)).containsOnly(CancelResult.CANCELLED);
    }
    if (!removesBeforeFailover) {
      runClusterCommand(getClusterDirectory().resolve("standby"), "remove-group", 1, "--force")
          .parseJson();
    }
    first.restartNodes(first.listNodeIds());

    JsonNode result =
        runCommand(
                "cluster",
                "standby",
                "rejoin",
                "--force",
                "--output=json",
                "--directory",
                getClusterDirectory(),
                "--timer-handles",
                directory.resolve("handles"))
            .parseJson();

    assertThat(result.get("timer_count").asInt()).as("cancelled timers sent again").isZero();
  }

  /** The keys spread over both broker groups. */
  private static List<String> scheduleTimers(LocalCluster cluster) {
    List<String> handles = new ArrayList<>();
    try (PomeloClient client = openClient(cluster);
        Producer producer = client.newProducer()) {
      client.newAdminClient().createTopic("timeouts", 4);
      for (int index = 0; index < TIMER_COUNT; index++) {
        Message timer =
            Message.builder("timeouts")
                .key("order-" + index)
                .body("cancel")
                .delay(Duration.ofHours(1))
                .build();
        handles.add(producer.send(timer).getTimerHandle().orElseThrow());
      }
    }
    return handles;
  }

  private static PomeloClient openClient(LocalCluster cluster) {
    return PomeloClient.builder().servers(cluster.getServers().split(",")).build();
  }
}
