package io.pomelo.cli.common;

import io.pomelo.client.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --server} and {@code --credentials} options, as a mixin. */
public final class ServerOption {
  private static final String DEFAULT_SERVER = "127.0.0.1:7400";

  @Option(
      names = "--server",
      paramLabel = "HOST:PORT[,...]",
      defaultValue = "${env:POMELO_SERVER:-" + DEFAULT_SERVER + "}",
      description = "Nodes to connect to (default: POMELO_SERVER, or " + DEFAULT_SERVER + ").")
  private String servers = DEFAULT_SERVER;

  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      defaultValue = "${env:POMELO_CREDENTIALS:-}",
      description = "The credentials file for a secured cluster (default: POMELO_CREDENTIALS).")
  private String credentialsFile = "";

  /** Reads the credentials file, or returns null if none was given. */
  public @Nullable Credentials findCredentials() {
    // The error of a missing file would print the secret.
    if (credentialsFile.contains("secret=")) {
      throw new CommandFailedException(
          "--credentials and POMELO_CREDENTIALS take the path of a file, not its content");
    }
    try {
      return credentialsFile.isBlank() ? null : Credentials.readFile(Path.of(credentialsFile));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the comma-separated addresses. */
  public String getServers() {
    return servers;
  }
}
