package io.pomelo.client.runtime;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The unresolved client address of a node. */
public record ServerAddress(String host, int port) {
  private static final Pattern ADDRESS = Pattern.compile("(\\[[^\\]\\s]+]|[^:/\\s]+):(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  /** Parses {@code HOST:PORT}. An IPv6 host is in square brackets. */
  public static ServerAddress parse(String text) {
    Matcher matcher = ADDRESS.matcher(text.strip());
    int port = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "server address '" + text + "' must be HOST:PORT with a port from 1 to " + MAX_PORT);
    }
    return new ServerAddress(matcher.group(1), port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
