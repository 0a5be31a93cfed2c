package io.pomelo.storage.log;

import java.io.IOException;

/** A read names a position that prefix deletion, truncation or a reset has removed from the log. */
public final class LogRangeException extends IOException {
  private static final long serialVersionUID = 1;

  public LogRangeException(String message) {
    super(message);
  }
}
