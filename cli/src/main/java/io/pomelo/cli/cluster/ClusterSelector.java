package io.pomelo.cli.cluster;

import io.pomelo.cli.ServerOption;
import io.pomelo.server.config.HostPort;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
    if (directory != null
        && Objects.requireNonNull(command)
            .commandLine()
            .getParseResult()
            .hasMatchedOption("--server")) {
      throw newUsageError("--directory and --server exclude each other");
    }
    return Optional.ofNullable(directory);
  }

  List<HostPort> parseServers() {
    try {
      return Arrays.stream(server.getServers().split(",", -1))
          .map(HostPort::parse)
          .distinct()
          .toList();
    } catch (IllegalArgumentException e) {
      throw newUsageError("--server: " + e.getMessage());
    }
  }

  private ParameterException newUsageError(String message) {
    return new ParameterException(Objects.requireNonNull(command).commandLine(), message);
  }
}
