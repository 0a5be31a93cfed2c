package io.pomelo.simulation.stock;

import io.pomelo.connector.producer.GrpcSender;

/** The stock producers, by what their attempts reveal and by when they repeat one. */
enum ClientKind {
  /**
   * Repeats after a retryable code too, with a new born time, and closes the connection at a
   * timeout.
   */
  REMOTING_SYNC(""),
  /**
   * Repeats only after a connection's failure, with its first born time, and closes nothing at a
   * timeout.
   */
  REMOTING_ASYNC(""),
  GRPC_JAVA("JAVA"),
  /** Its worker threads can generate equal message ids. */
  GRPC_NODE_JS("HTTP"),
  /** Repeats its first born time. */
  GRPC_GO("GOLANG");

  /** The value of the header {@code x-mq-language}. */
  final String language;

  ClientKind(String language) {
    this.language = language;
  }

  boolean usesGrpc() {
    return !language.isEmpty();
  }

  boolean renewsBornTime() {
    return this == REMOTING_SYNC || GrpcSender.hasAttemptTimes(language);
  }

  boolean canReuseIds() {
    return !usesGrpc() || GrpcSender.isNodeJs(language);
  }
}
