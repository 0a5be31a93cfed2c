package io.pomelo.cli.common;

/**
 * Runs an action if SIGINT or SIGTERM arrives before {@link #close}. The JVM exits when it returns.
 */
public final class ShutdownHook implements AutoCloseable {
  private final Thread thread;

  public ShutdownHook(Runnable action) {
    thread = new Thread(action);
    Runtime.getRuntime().addShutdownHook(thread);
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(thread);
    } catch (IllegalStateException _) {
      // The JVM is shutting down, and the action is what ended the command.
    }
  }
}
