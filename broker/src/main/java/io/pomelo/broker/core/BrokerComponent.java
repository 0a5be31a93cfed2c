package io.pomelo.broker.core;

import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;

/** One responsibility of the broker. Every method runs on the replica thread. */
public interface BrokerComponent {
  /** Adds the component's replicated state; its constructor restores that state. */
  default void captureCheckpoint(CheckpointBuilder builder) {}

  /**
   * Migrates the component's state from the version before {@code formatVersion}, at the same log
   * position on all replicas.
   */
  default void onFormatVersionRaised(int formatVersion) {}

  /** Does a bounded amount of pending work, in constant time when there is none. */
  default void poll() {}

  /** Adds the problems that an operator should know of. */
  default void collectHealthIssues(List<HealthIssue> issues) {}

  /** Adds the current values of the component's metrics, in constant time. */
  default void collectMetrics(List<MetricSample> samples) {}

  default void onLeadershipGained() {}

  default void onLeadershipLost() {}

  default void onConnectionClosed(ClientConnection connection) {}

  /** Releases buffers and files. Completions of earlier I/O may still arrive afterwards. */
  default void close() {}
}
