package io.pomelo.server.config;

import io.pomelo.protocol.Units;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's security files and connection limits; {@link Setting} describes the values.
 *
 * @param directory null if connections are neither authenticated nor encrypted
 */
public record SecurityOptions(
    @Nullable Path directory,
    int maxConnections,
    int maxUnauthenticatedConnections,
    Duration idleTimeout) {
  public static final SecurityOptions DEFAULT =
      new SecurityOptions(null, 32_768, 4096, Duration.ofMinutes(10));

  /** Leaves a connection for one address, or one credential, under its share of a limit. */
  private static final int MIN_CONNECTION_LIMIT = 4;

  private static final int MAX_CONNECTION_LIMIT = 1_000_000;

  static SecurityOptions parse(Settings settings) {
    return new SecurityOptions(
        settings.parsePath(Setting.SECURITY_DIRECTORY).orElse(null),
        settings
            .parseValue(Setting.MAX_CONNECTIONS, SecurityOptions::parseLimit)
            .orElse(DEFAULT.maxConnections),
        settings
            .parseValue(Setting.MAX_UNAUTHENTICATED_CONNECTIONS, SecurityOptions::parseLimit)
            .orElse(DEFAULT.maxUnauthenticatedConnections),
        settings
            .parseValue(
                Setting.CONNECTION_IDLE_TIMEOUT,
                text -> Duration.ofMillis(NodeConfig.parseIntervalMs(text)))
            .orElse(DEFAULT.idleTimeout));
  }

  void describeValues(Map<String, Object> values) {
    values.put("security_directory", Objects.toString(directory, "none"));
    values.put("max_connections", maxConnections);
    values.put("max_unauthenticated_connections", maxUnauthenticatedConnections);
    values.put("connection_idle_timeout", Units.formatDuration(idleTimeout));
  }

  private static int parseLimit(String text) {
    return NodeConfig.parseInteger(text, MIN_CONNECTION_LIMIT, MAX_CONNECTION_LIMIT);
  }
}
