package io.pomelo.cli.cluster;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.ServerOption;
import io.pomelo.client.Credentials;
import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.admin.StandbyAdmin;
import io.pomelo.server.admin.UpgradeFinalization;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Names a cluster by either {@code --directory} or {@code --server}, as a mixin. */
final class ClusterSelector {
  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Mixin private final ServerOption server = new ServerOption();

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "A directory written by 'cluster start' or 'cluster init'; replaces --server.")
  private @Nullable Path directory;

  Optional<Path> findDirectory() {
    if (directory != null && hasOption("--server")) {
      throw newUsageError("--directory and --server exclude each other");
    }
    return Optional.ofNullable(directory);
  }

  Path requireDirectoryOrNodes() {
    return findDirectory()
        .orElseThrow(
            () ->
                newUsageError("pass --directory, or the addresses of the new nodes with --nodes"));
  }

  /** Returns the client addresses of the directory's nodes, or those of {@code --server}. */
  List<HostPort> listAddresses() throws IOException {
    Optional<Path> path = findDirectory();
    if (path.isEmpty()) {
      return parseServers();
    }
    return new ClusterDirectory(path.get()).listClientAddresses();
  }

  /** Like {@link #listAddresses}, without the nodes of a directory's standby region. */
  List<HostPort> listFirstRegionAddresses() throws IOException {
    Optional<Path> path = findDirectory();
    return path.isEmpty()
        ? parseServers()
        : new ClusterDirectory(path.get()).getFirstRegion().listRegionAddresses();
  }

  StandbyAdmin createStandbyAdmin() throws IOException {
    return new StandbyAdmin(createConnector(), listAddresses());
  }

  /**
   * Refuses a directory whose nodes are the standby, for a command that changes or restarts them.
   */
  void checkPrimaryDirectory() throws IOException {
    ClusterDirectory nodes = findDirectory().map(ClusterDirectory::new).orElse(null);
    if (nodes == null || !nodes.getFirstRegion().getSecondRegion().hasCluster()) {
      return;
    }
    RegionPlan plan = createStandbyAdmin().fetchView().plan();
    if (hasNodeOf(nodes, plan.getStandby()) && !hasNodeOf(nodes, plan.getPrimary())) {
      ClusterDirectory first = nodes.getFirstRegion();
      throw new CommandFailedException(
          "the nodes in %s are the standby; pass --directory %s"
              .formatted(
                  nodes.path(), (first.equals(nodes) ? first.getSecondRegion() : first).path()));
    }
  }

  private static boolean hasNodeOf(ClusterDirectory nodes, Region region) throws IOException {
    return nodes.hasAnyNode(region.nodes().stream().map(NodeDescriptor::clientAddress).toList());
  }

  void checkFinalized(String feature) throws IOException {
    UpgradeFinalization.checkFinalized(createConnector(), listAddresses(), feature);
  }

  PomeloClient openClient() throws IOException {
    return openClient(List.of());
  }

  PomeloClient openClient(List<String> extraServers) throws IOException {
    return PomeloClient.builder()
        .servers(
            Stream.concat(extraServers.stream(), listAddresses().stream().map(HostPort::toString))
                .distinct()
                .toArray(String[]::new))
        .credentials(findCredentials())
        .build();
  }

  NodeConnector createConnector() throws IOException {
    return NodeConnector.forCredentials(findCredentials());
  }

  /** A directory's own admin file precedes POMELO_CREDENTIALS, which may be for another cluster. */
  private @Nullable Credentials findCredentials() throws IOException {
    Optional<Path> path = findDirectory();
    return path.isEmpty() || hasOption("--credentials")
        ? server.findCredentials()
        : new ClusterSecurity(new ClusterDirectory(path.get())).findAdminCredentials();
  }

  private boolean hasOption(String name) {
    return Objects.requireNonNull(command).commandLine().getParseResult().hasMatchedOption(name);
  }

  List<HostPort> parseServers() {
    return Arrays.stream(server.getServers().split(",", -1))
        .map(text -> parseAddress("--server", text))
        .distinct()
        .toList();
  }

  HostPort parseAddress(String option, String text) {
    try {
      return HostPort.parse(text);
    } catch (IllegalArgumentException e) {
      throw newUsageError(option + ": " + e.getMessage());
    }
  }

  ParameterException newUsageError(String message) {
    return new ParameterException(Objects.requireNonNull(command).commandLine(), message);
  }
}
