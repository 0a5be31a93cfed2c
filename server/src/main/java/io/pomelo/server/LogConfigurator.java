package io.pomelo.server;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs to standard error at POMELO_LOG_LEVEL, unless {@code logback.configurationFile} is set.
 * Logback finds this class as a service; an XML file would add its parser to every command's
 * start-up.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {

  // Control characters are replaced, so that text from a client cannot forge a line.
  private static final String PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %level %logger{0}: %replace(%msg){'\\p{Cntrl}', '?'}%n";

  /** Changes the default level from a command's WARN to INFO. */
  public static void useNodeLogLevel() {
    if (!hasConfigurationFile()) {
      setLogLevel((LoggerContext) LoggerFactory.getILoggerFactory(), Level.INFO);
    }
  }

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    if (hasConfigurationFile()) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(loggerContext);
    encoder.setPattern(PATTERN);
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    var rootLogger = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    rootLogger.addAppender(appender);
    rootLogger.setLevel(Level.WARN);
    setLogLevel(loggerContext, Level.WARN);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static boolean hasConfigurationFile() {
    // An application that embeds the broker keeps its own configuration.
    return System.getProperty("logback.configurationFile") != null
        || LogConfigurator.class.getResource("/logback-test.xml") != null
        || LogConfigurator.class.getResource("/logback.xml") != null;
  }

  private static void setLogLevel(LoggerContext loggerContext, Level defaultLevel) {
    loggerContext
        .getLogger("io.pomelo")
        .setLevel(Level.toLevel(System.getenv("POMELO_LOG_LEVEL"), defaultLevel));
  }
}
