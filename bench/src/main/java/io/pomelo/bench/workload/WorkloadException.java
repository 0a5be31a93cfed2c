package io.pomelo.bench.workload;

/** A workload that cannot be read; the message names the file, the line and the cause. */
public final class WorkloadException extends IllegalArgumentException {
  WorkloadException(String message) {
    super(message);
  }

  WorkloadException(String message, Throwable cause) {
    super(message, cause);
  }
}
