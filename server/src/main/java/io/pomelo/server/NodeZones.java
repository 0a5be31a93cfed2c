package io.pomelo.server;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeHealthRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Asks nodes for their zones, which are settings of theirs and not part of the metadata. */
final class NodeZones {
  /** After this many calls, a silent node no longer delays the caller. */
  private static final int MAX_ATTEMPTS = 20;

  private final NodeRequestSender sender;
  private final boolean hasZones;
  private final Map<Integer, String> zonesByNodeId = new HashMap<>();
  private int attemptCount;

  /** A node without {@code localZone} assumes that the others have none either. */
  NodeZones(NodeRequestSender sender, String localZone) {
    this.sender = sender;
    hasZones = !localZone.isEmpty();
  }

  /** Returns the zones by node id, or nothing while the caller should try again. */
  Optional<Map<Integer, String>> findZones(List<NodeMetadata> nodes) {
    List<Integer> missingIds =
        nodes.stream()
            .map(NodeMetadata::nodeId)
            .filter(nodeId -> !zonesByNodeId.containsKey(nodeId))
            .toList();
    if (!hasZones || missingIds.isEmpty() || ++attemptCount > MAX_ATTEMPTS) {
      attemptCount = 0;
      return Optional.of(zonesByNodeId);
    }
    missingIds.forEach(this::requestZone);
    return Optional.empty();
  }

  private void requestZone(int nodeId) {
    sender.sendRequest(
        nodeId,
        FrameType.GET_NODE_HEALTH,
        new NodeHealthRequest(FormatVersion.CURRENT),
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf body) {
            zonesByNodeId.put(nodeId, NodeHealth.decode(body).zone());
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            // The next call repeats the request.
          }
        });
  }
}
