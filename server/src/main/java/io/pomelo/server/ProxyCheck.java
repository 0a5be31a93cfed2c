package io.pomelo.server;

import io.pomelo.protocol.Clock;
import io.pomelo.raft.Replica;
import io.pomelo.server.http.ProxyStatus;

/**
 * Decides whether this node can serve the stable RocketMQ addresses of its broker group. Used on
 * the replica thread.
 */
public final class ProxyCheck {
  public ProxyCheck(Clock clock) {}

  /** Returns the answer to one health check of the proxy. */
  public ProxyStatus computeStatus(NodeReplicas replicas, boolean isStopping) {
    Replica<?> replica = replicas.getBrokerReplica();
    if (replica.isCutOff()) {
      return ProxyStatus.CUT_OFF;
    }
    if (replica.getLog().isRecovering()) {
      return ProxyStatus.RECOVERING;
    }
    return isStopping ? ProxyStatus.DRAINING : ProxyStatus.SERVING;
  }
}
