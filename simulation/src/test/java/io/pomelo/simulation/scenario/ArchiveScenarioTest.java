package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.server.layout.ClusterShape;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.archive.ManifestTree;
import io.pomelo.storage.object.MemoryObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A node that may lead must be able to read what its manifest lists. */
class ArchiveScenarioTest {
  private static final String TOPIC = "clicks";

  private Scenario scenario =
      new Scenario(1, new BrokerOptions(4 << 20, 16 << 20), Scenario.REPLICA_OPTIONS);

  @Test
  void objectsStayUntilAStoppedMemberHasTheirRemoval() throws ObjectStoreException {
    MemoryObjectStore store = uploadMessages(scenario.cluster.getMachines());
    Machine survivor = scenario.listFollowers().getFirst();
    Manifest manifest = Scenario.getReplica(survivor).getStateMachine().getArchive().getManifest();
    assertThat(manifest.entries()).isNotEmpty();
    Set<String> keys = Set.copyOf(store.getObjects().tailMap("group-").headMap("h").keySet());

    Runnable restart = Scenario.stopNode(survivor);
    scenario.awaitResult(
        new ScriptedClient(scenario).client.newAdminClient().deleteTopicAsync(TOPIC));
    scenario.runForMs(30_000);
    ManifestTree.checkObjects(store, 0, manifest);

    // The next leader knows nothing about the stopped member.
    Scenario.stopNode(scenario.awaitLeader()).run();
    scenario.runForMs(90_000);
    ManifestTree.checkObjects(store, 0, manifest);
    assertThat(listIssues())
        .anyMatch(issue -> issue.contains("waits for node " + survivor.getConfig().nodeId()));

    restart.run();
    scenario.runUntil(
        "the objects are deleted", () -> Collections.disjoint(keys, store.getObjects().keySet()));
    assertThat(listIssues()).noneMatch(issue -> issue.contains("waits for node"));
  }

  @Test
  void switchoverWaitsUntilTheStandbyHasTheStore() {
    SecondRegion regions = new SecondRegion(scenario);
    uploadMessages(regions.getPrimary());

    assertThat(regions.trySwitchover().orElse("")).as("the refusal").contains("no object-store");

    regions.getStandby().forEach(machine -> Scenario.stopNode(machine).run());
    regions.decideSwitchover();
    regions.awaitPrimary();
  }

  @Test
  void spareWithoutTheStoreReplacesNoMember() {
    scenario = new Scenario(new ClusterShape(1, 3, 1));
    Machine spare = scenario.cluster.listUnassignedMachines().getFirst();
    restartWithStore(scenario.cluster.listMachinesInService());
    scenario.changeSetting(ClusterSetting.REPLACEMENT_DELAY, "3s");

    var _ = Scenario.stopNode(scenario.listFollowers().getFirst());
    scenario.runForMs(20_000);

    assertThat(scenario.cluster.getBrokerGroups().getFirst().getMachines())
        .as("the group's members")
        .doesNotContain(spare);
    assertThat(scenario.listLogLines("cannot read the group's object store")).isNotEmpty();

    Scenario.stopNode(spare).run();
    scenario.runUntil(
        "the spare, which now has the store, is a member",
        () -> scenario.cluster.getBrokerGroups().getFirst().getMachines().contains(spare));
  }

  private MemoryObjectStore restartWithStore(List<Machine> machines) {
    MemoryObjectStore store = scenario.cluster.addObjectStore().getStore();
    for (Machine machine : machines) {
      Scenario.stopNode(machine).run();
      scenario.awaitRecovery();
    }
    return store;
  }

  private MemoryObjectStore uploadMessages(List<Machine> machines) {
    MemoryObjectStore store = restartWithStore(machines);
    ScriptedTopic topic = new ScriptedTopic(scenario, TOPIC, 1);
    for (int count = 0; count < 40; count++) {
      topic.sendBodies(Collections.nCopies(16, "x".repeat(16 << 10)));
      scenario.runForMs(100);
    }
    scenario.runForMs(3000);
    return store;
  }

  private List<String> listIssues() {
    return Scenario.getReplica(scenario.awaitLeader()).getStateMachine().listHealthIssues().stream()
        .map(HealthIssue::message)
        .toList();
  }
}
