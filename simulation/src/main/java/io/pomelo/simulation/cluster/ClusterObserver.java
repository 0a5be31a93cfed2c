package io.pomelo.simulation.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.server.NodeReplicas;
import io.pomelo.simulation.kernel.RecoveryPath;

/** Inspects nodes. */
public interface ClusterObserver {
  /** Called before a process starts, while the disk is as the previous one left it. */
  default void onStarting(Machine machine) {}

  default void onPolled(Machine machine, NodeReplicas replicas) {}

  default void onPathReached(Machine machine, RecoveryPath path) {}

  /** Called before the node handles a client's request; {@code body} is borrowed. */
  default void onRequest(Machine machine, FrameType type, ByteBuf body) {}
}
