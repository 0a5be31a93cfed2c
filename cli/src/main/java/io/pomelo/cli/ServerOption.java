package io.pomelo.cli;

import picocli.CommandLine.Option;

/** The {@code --server} option, as a mixin. */
public final class ServerOption {
  private static final String DEFAULT_SERVER = "127.0.0.1:7400";

  @Option(
      names = "--server",
      paramLabel = "HOST:PORT[,...]",
      defaultValue = "${env:POMELO_SERVER:-" + DEFAULT_SERVER + "}",
      description = "Nodes to connect to (default: POMELO_SERVER, or " + DEFAULT_SERVER + ").")
  private String servers = DEFAULT_SERVER;

  /** Returns the comma-separated addresses. */
  public String getServers() {
    return servers;
  }
}
