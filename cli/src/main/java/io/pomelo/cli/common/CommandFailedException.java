package io.pomelo.cli.common;

/** Ends a command with exit code 1 and its message on standard error. */
public final class CommandFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CommandFailedException(String message) {
    super(message);
  }
}
