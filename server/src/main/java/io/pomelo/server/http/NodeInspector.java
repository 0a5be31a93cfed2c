package io.pomelo.server.http;

import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.node.NodeHealth;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads this node's state from other threads, in short tasks of the replica thread. Calls block.
 */
public interface NodeInspector {
  NodeHealth fetchHealth() throws IOException;

  /** Returns whether this node can serve the stable address of node {@code ownerNodeId}. */
  ProxyStatus fetchProxyStatus(int ownerNodeId) throws IOException;

  /**
   * Returns the broker group's subscriptions if this node leads throughout and can read the indexes
   * that their lags need, and otherwise none.
   */
  List<SubscriptionStatus> listSubscriptions() throws IOException;

  /** Returns the broker group's counts by consumer group under the same conditions. */
  Optional<Map<String, Long>> countUnresolvedDeadLetters() throws IOException;
}
