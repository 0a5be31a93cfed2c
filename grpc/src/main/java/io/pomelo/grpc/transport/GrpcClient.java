package io.pomelo.grpc.transport;

import java.util.concurrent.TimeUnit;

/** One producer or consumer. It can have several connections, and share them with other clients. */
public final class GrpcClient {
  /** Three heartbeat intervals of a stock client. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(33);

  private GrpcConnection connection;
  private long lastCallNanos;
  private long lastUseNanos;
  private boolean isTerminated;

  GrpcClient(GrpcCall<?> call) {
    connection = call.getConnection();
    lastCallNanos = connection.getNowNanos();
    lastUseNanos = lastCallNanos;
  }

  /** Records the client's NotifyClientTermination. Any later call but telemetry revokes it. */
  public void markTerminated() {
    isTerminated = true;
  }

  /** Returns whether the client has announced its termination, or has stopped calling this node. */
  public boolean hasEnded() {
    return isTerminated || isSilent();
  }

  public boolean isTerminated() {
    return isTerminated;
  }

  /** Keeps this record for a consumer that holds messages, which need not call this node. */
  public void markInUse(long nowNanos) {
    lastUseNanos = nowNanos;
  }

  boolean isUnused() {
    return isSilent() && connection.getNowNanos() - lastUseNanos > SILENCE_TIMEOUT_NANOS;
  }

  private boolean isSilent() {
    return connection.getNowNanos() - lastCallNanos > SILENCE_TIMEOUT_NANOS;
  }

  void recordCall(GrpcCall<?> call) {
    connection = call.getConnection();
    lastCallNanos = call.getStartNanos();
    isTerminated = false;
  }
}
