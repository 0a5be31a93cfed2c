package io.pomelo.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.cli.CommandResult;
import io.pomelo.client.Credentials;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalClusterBuilder;
import io.pomelo.server.cluster.LocalRegions;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tries a deleted, a revoked and a retired credential on each port of each kind of node. */
class CredentialRevocationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<String> PERMISSIONS = List.of("--monitor", "--produce=orders");

  private record Endpoint(NodeConfig node, NodePort port) {}

  /** The names of three credentials start with {@code prefix}. */
  private record CredentialSet(String prefix) {
    List<String> listNames() {
      return List.of(prefix + "-deleted", prefix + "-revoked", prefix + "-retired");
    }
  }

  @TempDir Path directory;

  private LocalRegions regions;
  private LocalCluster first;
  private LocalCluster second;

  @AfterEach
  void stopRegions() throws IOException {
    LocalCluster.stopCluster(getClusterDirectory());
  }

  @Test
  void removedStandbyEnforcesChanges() throws Exception {
    startRegions(configureCluster());
    List<Endpoint> endpoints = listEndpoints(listAllNodes());
    CredentialSet credentials = createCredentials("removed", endpoints);

    runStandby("remove", "--force").parseJson();
    awaitFollowers(endpoints);

    assertWithdrawalIsEnforced(credentials, endpoints);
  }

  @Test
  void removedGroupAndRemovedSpareEnforceChanges() throws Exception {
    startCluster(configureCluster().groupCount(2).spareCount(1));
    List<Endpoint> endpoints = listEndpoints(first.getConfigs());
    CredentialSet credentials = createCredentials("removed", endpoints);

    // With --directory, the commands would stop the nodes.
    runOnCluster("cluster", "remove-group", "1", "--force");
    runOnCluster("cluster", "remove-spare", "6", "--force");
    awaitFollowers(endpoints);

    assertWithdrawalIsEnforced(credentials, endpoints);

    // Without a node to ask, the removed nodes cannot know that a credential is still valid.
    first.killNodes(first.listGroupNodeIds(0));
    List<Endpoint> removed = listEndpoints(first.getConfigs().subList(3, 7));
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(listAccepting(removed, "valid")).isEmpty());
  }

  @Test
  void bothRegionsAndTheirSparesEnforceChangesBeforeAndAfterASwitchover() throws Exception {
    startRegions(configureCluster().spareCount(1));
    List<Endpoint> primaryEndpoints = listEndpoints(first.getConfigs());
    CredentialSet credentials = createCredentials("after", primaryEndpoints);

    runStandby("switchover").parseJson();

    assertWithdrawalIsEnforced(credentials, primaryEndpoints);
    List<Endpoint> endpoints = listEndpoints(listAllNodes());
    assertWithdrawalIsEnforced(createCredentials("new", endpoints), endpoints);

    assertAdminRotationIsEnforced(getClusterDirectory().resolve("standby"));
  }

  @Test
  void fencedRegionEnforcesChanges() throws Exception {
    startRegions(configureCluster().spareCount(1));
    CredentialSet credentials = createCredentials("fenced", listEndpoints(listAllNodes()));
    first.killNodes(first.listNodeIds());
    failOver();

    assertWithdrawalIsEnforced(credentials, startFencedRegion());
    assertRefusal(listEndpoints(List.of(first.getConfigs().getLast())), credentials);

    rejoinStandby();
    assertRefusedAfterRejoin(credentials);
  }

  @Test
  void rejoinRepeatsTheChangesThatTheStandbyMissed() throws Exception {
    startRegions(configureCluster());
    CredentialSet credentials = createCredentials("unshipped", listEndpoints(listAllNodes()));
    second.killNodes(second.listNodeIds());
    assertThat(withdrawCredentials(credentials))
        .as("the warnings of the changes")
        .allSatisfy(warning -> assertThat(warning).contains(second.getServers().split(",")));
    createCredential("unshipped-created");
    first.killNodes(first.listNodeIds());
    second.restartNodes(second.listNodeIds());
    failOver();
    createCredential("created-later");
    startFencedRegion();
    for (String name : credentials.listNames()) {
      assertThat(listAccepting(listFencedEndpoints(), name)).as(name).isEmpty();
    }

    rejoinStandby();

    assertRefusedAfterRejoin(credentials);
    for (String name : List.of("unshipped-retired-next", "unshipped-created", "created-later")) {
      awaitAcceptance(listEndpoints(listAllNodes()), name);
    }
  }

  @Test
  void replacedNodeThatReturnsAfterItsRemovalEnforcesChanges() throws Exception {
    startCluster(configureCluster().spareCount(1));
    List<Endpoint> endpoints = listEndpoints(first.getConfigs().subList(2, 3));
    CredentialSet credentials = createCredentials("replaced", endpoints);
    first.killNode(2);
    runOnCluster("cluster", "config", "set", "replacement-delay=1s");
    await()
        .atMost(TIMEOUT.multipliedBy(2))
        .untilAsserted(() -> runOnCluster("cluster", "remove-spare", "2", "--force"));
    withdrawCredentials(credentials);

    first.restartNodes(List.of(2));

    awaitAcceptance(endpoints, "valid");
    awaitRefusal(endpoints, credentials);
  }

  @Test
  void recordedGrpcSignatureExpires() throws Exception {
    startCluster(configureCluster());
    NodeConfig node = first.getConfigs().getFirst();
    awaitAcceptance(listEndpoints(List.of(node)), "valid");
    Credentials credentials = Credentials.readFile(getCredentialsFile("valid"));
    Instant now = Instant.now();

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        NodePort.sendGrpcRequest(node, credentials, now.minus(Duration.ofDays(9))))
                    .contains("the signature has expired"));
    assertThat(NodePort.sendGrpcRequest(node, credentials, now.minus(Duration.ofDays(5))))
        .isEqualTo(NodePort.sendGrpcRequest(node, credentials, now))
        .doesNotContain("expired");
  }

  /** The RocketMQ port never accepts {@code admin}. */
  private void assertAdminRotationIsEnforced(Path region) throws Exception {
    List<Endpoint> endpoints =
        listEndpoints(listAllNodes()).stream()
            .filter(endpoint -> !isRocketMqPort(endpoint.port()))
            .toList();
    Path adminFile = getClusterDirectory().resolve("admin.credentials");
    Files.copy(adminFile, getCredentialsFile("previous-admin"));

    CommandResult.runClusterCommand(region, "secure", "--rotate-admin", "--force").parseJson();

    Files.copy(adminFile, getCredentialsFile("admin"));
    awaitAcceptance(endpoints, "admin");
    assertThat(listAccepting(endpoints, "previous-admin")).isEmpty();
  }

  /** A command waits for a removed node once that has asked for the credentials. */
  private void awaitFollowers(List<Endpoint> endpoints) {
    createCredential("after-removal");
    awaitAcceptance(endpoints, "after-removal");
  }

  private void assertRefusedAfterRejoin(CredentialSet credentials) throws Exception {
    CommandResult.runClusterCommand(getClusterDirectory(), "health", "--wait=2m").parseJson();
    List<Endpoint> endpoints = listEndpoints(listAllNodes());
    awaitAcceptance(endpoints, "valid");
    awaitRefusal(endpoints, credentials);
  }

  /** A node that a command names may be late, and no other. */
  private void assertWithdrawalIsEnforced(CredentialSet credentials, List<Endpoint> endpoints)
      throws Exception {
    if (withdrawCredentials(credentials).stream().noneMatch(text -> text.contains("warning"))) {
      assertRefusal(endpoints, credentials);
    } else {
      awaitRefusal(endpoints, credentials);
    }
    awaitAcceptance(endpoints, "valid");
  }

  private void awaitRefusal(List<Endpoint> endpoints, CredentialSet credentials) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> assertRefusal(endpoints, credentials));
  }

  private void assertRefusal(List<Endpoint> endpoints, CredentialSet credentials) throws Exception {
    for (String name : credentials.listNames()) {
      assertThat(listAccepting(endpoints, name))
          .as("endpoints that accept a withdrawn credential, " + name)
          .isEmpty();
    }
  }

  private void awaitAcceptance(List<Endpoint> endpoints, String name) {
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .ignoreExceptions()
        .untilAsserted(
            () -> assertThat(listAccepting(endpoints, name)).as(name).hasSameSizeAs(endpoints));
  }

  private List<String> listAccepting(List<Endpoint> endpoints, String name) throws Exception {
    Credentials credentials = Credentials.readFile(getCredentialsFile(name));
    List<String> accepting = new ArrayList<>();
    for (Endpoint endpoint : endpoints) {
      if (endpoint.port().acceptsCredentials(endpoint.node(), credentials)) {
        accepting.add(endpoint.port() + " of " + endpoint.node().clientAddress());
      }
    }
    return accepting;
  }

  private CredentialSet createCredentials(String prefix, List<Endpoint> endpoints) {
    CredentialSet credentials = new CredentialSet(prefix);
    credentials.listNames().forEach(this::createCredential);
    credentials.listNames().forEach(name -> awaitAcceptance(endpoints, name));
    return credentials;
  }

  private void createCredential(String name) {
    runOnCluster("credential", "create", name, "--file", getCredentialsFile(name), PERMISSIONS);
  }

  /** Returns the error output of the three commands. */
  private List<String> withdrawCredentials(CredentialSet credentials) {
    List<String> names = credentials.listNames();
    Path nextFile = getCredentialsFile(names.get(2) + "-next");
    runOnCluster("credential", "rotate", names.get(2), "--file", nextFile);
    return List.of(
        runOnCluster("credential", "delete", names.get(0), "--force"),
        runOnCluster("credential", "revoke", names.get(1), PERMISSIONS),
        runOnCluster("credential", "retire", names.get(2), "--force"));
  }

  private void failOver() {
    await().atMost(TIMEOUT).untilAsserted(() -> runStandby("failover", "--force").parseJson());
  }

  /** Returns the open endpoints of both regions. */
  private List<Endpoint> startFencedRegion() throws Exception {
    first.restartNodes(first.listNodeIds());
    await().atMost(TIMEOUT).until(() -> runStandby("rejoin", "--dry-run").exitCode() == 0);
    awaitAcceptance(listFencedEndpoints(), "valid");
    return Stream.concat(
            listFencedEndpoints().stream(), listEndpoints(second.getConfigs()).stream())
        .toList();
  }

  /** Omits spares, which have no credentials of the fenced region after a restart. */
  private List<Endpoint> listFencedEndpoints() {
    return listEndpoints(first.getConfigs()).stream()
        .filter(endpoint -> !endpoint.node().isSpare())
        .filter(endpoint -> !isRocketMqPort(endpoint.port()))
        .toList();
  }

  private static List<Endpoint> listEndpoints(List<NodeConfig> nodes) {
    return nodes.stream()
        .flatMap(node -> Stream.of(NodePort.values()).map(port -> new Endpoint(node, port)))
        .filter(endpoint -> !endpoint.node().isSpare() || !isRocketMqPort(endpoint.port()))
        .toList();
  }

  /** A spare and a fenced node keep this port closed. */
  private static boolean isRocketMqPort(NodePort port) {
    return port == NodePort.REMOTING || port == NodePort.GRPC;
  }

  private List<NodeConfig> listAllNodes() {
    return Stream.concat(first.getConfigs().stream(), second.getConfigs().stream()).toList();
  }

  private LocalClusterBuilder configureCluster() {
    return LocalCluster.builder(getClusterDirectory())
        .secure()
        .memoryBudget(256L << 20)
        .diskBudget(256L << 20)
        .threadCount(1)
        .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"));
  }

  private void startCluster(LocalClusterBuilder builder) throws Exception {
    first = builder.start();
    runOnCluster("topic", "create", "orders");
    createCredential("valid");
  }

  private void startRegions(LocalClusterBuilder builder) throws Exception {
    startCluster(builder);
    regions = new LocalRegions(getClusterDirectory(), /* detached= */ false);
    regions.addStandby(
        FreePorts.findBasePort(first.getNodeCount() * ClusterLayout.PORTS_PER_NODE)
            - first.getConfigs().getFirst().clientAddress().port());
    regions.createAdmin().awaitCopies(TIMEOUT);
    second = regions.openSecondRegion();
  }

  private Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  private Path getCredentialsFile(String name) {
    return directory.resolve(name + ".credentials");
  }

  private CommandResult runStandby(String subcommand, String option) {
    return CommandResult.runCommand(
        "cluster",
        "standby",
        subcommand,
        option,
        "--directory",
        getClusterDirectory(),
        "--output=json");
  }

  private void rejoinStandby() {
    CommandResult.runCommand(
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
  }

  private CommandResult runStandby(String subcommand) {
    return runStandby(subcommand, "--timeout=2m");
  }

  /** Returns the error output of a successful command. A list stands for its elements. */
  private String runOnCluster(Object... arguments) {
    List<Object> commandLine = new ArrayList<>();
    for (Object argument : arguments) {
      commandLine.addAll(argument instanceof List<?> list ? list : List.of(argument));
    }
    Collections.addAll(
        commandLine,
        "--server",
        second == null ? first.getServers() : first.getServers() + "," + second.getServers(),
        "--credentials",
        getClusterDirectory().resolve("admin.credentials"));
    CommandResult result = CommandResult.runCommand(commandLine.toArray());
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.errorOutput();
  }
}
