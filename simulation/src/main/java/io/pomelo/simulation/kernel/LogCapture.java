package io.pomelo.simulation.kernel;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.MessageFormatter;

/**
 * Redirects the log statements of simulated processes, at every level, to the trace of their run.
 */
public final class LogCapture extends TurboFilter {
  private static final LogCapture INSTANCE = new LogCapture();

  private LogCapture() {}

  /** Installs the filter, unless it is installed. It does not affect other threads' logging. */
  public static synchronized void installFilter() {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).getTurboFilterList().addIfAbsent(INSTANCE);
  }

  @Override
  public FilterReply decide(
      @Nullable Marker marker,
      Logger logger,
      Level level,
      @Nullable String template,
      Object[] arguments,
      Throwable failure) {
    SimulatedProcess process = SimulatedProcess.findCurrent();
    // Libraries log when their classes load, which happens in only one run of a JVM.
    if (process == null || template == null || !logger.getName().startsWith("io.pomelo")) {
      return FilterReply.NEUTRAL;
    }
    process.recordLogStatement(
        marker, template, () -> MessageFormatter.arrayFormat(template, arguments).getMessage());
    return FilterReply.DENY;
  }
}
