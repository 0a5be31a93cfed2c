package io.pomelo.simulation.growth;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import java.util.UUID;

/** Seals queues as the controller of release 0.3.0 did, so that an upgrade has to convert them. */
public final class OldSplits {
  private OldSplits() {}

  /**
   * Proposes the split, and returns false unless the controller has a leader at format version 3.
   */
  public static boolean trySealQueues(
      SimulatedCluster cluster, UUID requestId, String topic, int queueCount) {
    return cluster
        .getControllerGroup()
        .findLeader()
        .flatMap(Machine::findReplicas)
        .flatMap(replicas -> replicas.findControllerReplica())
        .map(replica -> replica.getLog())
        .filter(log -> log.isLeader() && log.getFormatVersion() == FormatVersion.V3)
        .map(
            log -> {
              ByteBuf body = Unpooled.buffer();
              new RaiseQueueCountRequest(requestId, topic, queueCount).encode(body);
              return log.propose(FrameType.RAISE_QUEUE_COUNT.getCode(), body);
            })
        .isPresent();
  }
}
