package io.pomelo.bench.workload;

/** The nodes that a fault affects. All but {@link #ALL} are in one randomly chosen broker group. */
public enum FaultTarget {
  LEADER,
  FOLLOWER,
  /** Any two of the three nodes. */
  MAJORITY,
  /** Every node of the cluster. */
  ALL
}
