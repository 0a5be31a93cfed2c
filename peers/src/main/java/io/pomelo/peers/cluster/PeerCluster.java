package io.pomelo.peers.cluster;

import java.io.IOException;

/**
 * Three local brokers of a peer. Ports are fixed, because each cluster has its own network
 * namespace.
 */
public interface PeerCluster {
  int BROKER_COUNT = 3;
  String HOST = "127.0.0.1";

  /** Returns when all brokers take part in replication. */
  void startServers() throws IOException;

  /** Returns the value of {@code --server} for the peer's driver. */
  String getClientAddress();

  /** Returns the index of a broker that accepts sends. */
  int findLeaderIndex();
}
