package io.pomelo.server;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import io.pomelo.protocol.metadata.ClusterSetting;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Applies the {@code log-level} setting on top of the levels that the process has started with. */
public final class LogLevels {
  private static final String ROOT_PACKAGE = "io.pomelo";

  /** The level of each changed logger before its change; null if it had none of its own. */
  private final Map<Logger, @Nullable Level> originalLevels = new HashMap<>();

  /**
   * Returns the first package in {@code levels} that the class path lacks. The controller cannot
   * check this, because its replicas must agree in all releases.
   */
  public static Optional<String> findUnknownPackage(String levels) {
    return Stream.of(levels.split(",", -1))
        .filter(entry -> entry.contains("="))
        .map(LogLevels::getLoggerName)
        .filter(name -> LogLevels.class.getResource("/" + name.replace('.', '/') + "/") == null)
        .findFirst();
  }

  private static String getLoggerName(String entry) {
    int separatorIndex = entry.indexOf('=');
    return separatorIndex < 0
        ? ROOT_PACKAGE
        : ROOT_PACKAGE + "." + entry.substring(0, separatorIndex);
  }

  /** {@code levels} is a valid value of {@link ClusterSetting#LOG_LEVEL}, or empty for none. */
  void applyLevels(String levels) {
    originalLevels.forEach(Logger::setLevel);
    originalLevels.clear();
    // An application that embeds the broker may use another implementation.
    if (levels.isEmpty() || !(LoggerFactory.getILoggerFactory() instanceof LoggerContext context)) {
      return;
    }
    for (String entry : levels.split(",", -1)) {
      var logger = context.getLogger(getLoggerName(entry));
      if (!originalLevels.containsKey(logger)) {
        originalLevels.put(logger, logger.getLevel());
      }
      logger.setLevel(Level.toLevel(entry.substring(entry.indexOf('=') + 1)));
    }
  }
}
