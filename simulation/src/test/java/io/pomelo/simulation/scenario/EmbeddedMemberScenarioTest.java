package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.consumer.ConsumerFactory;
import io.pomelo.client.inspection.ClusterPositionResolver;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The native member that a node runs for its gRPC consumers. */
class EmbeddedMemberScenarioTest {
  private static final String NAME = "prices";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final Scenario scenario = Scenario.startAtFormatVersion(FormatVersion.CURRENT, 3);

  /** The first poll has already waited 2 s for the controller, which leaves its timers 3 s. */
  @Test
  void memberStartsWithoutWaitingForTheController() {
    scenario.workload.stopSending();
    ScriptedTopic topic = new ScriptedTopic(scenario, NAME, 1);
    ScriptedClient node = new ScriptedClient(scenario);
    scenario.awaitResult(
        scenario
            .awaitResult(node.client.newConsumer(NAME).topics(NAME).startAsync(_ -> {}))
            .closeAsync());
    List<ServerAddress> servers =
        scenario
            .awaitResult(node.client.newAdminClient().describeClusterAsync())
            .getNodes()
            .stream()
            .map(server -> ServerAddress.parse(server.clientAddress()))
            .toList();
    ClusterClient cluster = new ClusterClient(node.process.getRuntime(), servers, REQUEST_TIMEOUT);
    scenario.awaitResult(
        cluster.<ClusterMetadata>submitOperation(
            callback -> cluster.getMetadataCache().loadLatest(REQUEST_TIMEOUT, callback)));
    var _ = scenario.beginMajorityOutage();
    for (int groupId : List.of(0, 2)) {
      var _ =
          Scenario.stopNode(
              scenario.cluster.getBrokerGroups().get(groupId).getMachines().getFirst());
    }
    scenario.runForMs(5000);
    topic.sendBodies("key", List.of("created"));
    List<String> bodies = new ArrayList<>();

    var _ =
        new ConsumerFactory(cluster, new ClusterPositionResolver(cluster), /* isInNode= */ true)
            .newConsumer(NAME)
            .topics(NAME)
            .startAsync(message -> bodies.add(message.getBodyAsString()));
    scenario.runForMs(1500);

    assertThat(bodies).containsExactly("created");
  }
}
