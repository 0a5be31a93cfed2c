package io.pomelo.controller;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Validates changes to the set of nodes. Each method returns the next metadata version. */
final class TopologyChanges {
  private static final Pattern ADDRESS_PATTERN =
      Pattern.compile("(?:[\\w.-]{1,253}|\\[[\\p{XDigit}:.]{2,45}\\]):([1-9]\\d{0,4})");
  private static final int MAX_PORT = 65_535;

  private TopologyChanges() {}

  static ClusterMetadata updateNode(ClusterMetadata metadata, NodeMetadata node) {
    NodeMetadata previous = metadata.findNode(node.nodeId());
    if (previous == null || previous.groupId() != node.groupId()) {
      throw newRefusal("group " + node.groupId() + " has no node " + node.nodeId());
    }
    List<NodeMetadata> nodes = new ArrayList<>(metadata.getNodes());
    nodes.set(nodes.indexOf(previous), node);
    checkAddresses(node, nodes);
    return metadata.changeTopology(nodes, metadata.getGroups(), metadata.getControllerNodeIds());
  }

  private static void checkAddresses(NodeMetadata node, List<NodeMetadata> allNodes) {
    for (String address : listAddresses(node)) {
      Matcher matcher = ADDRESS_PATTERN.matcher(address);
      if (!matcher.matches() || Integer.parseInt(matcher.group(1)) > MAX_PORT) {
        throw newRefusal(
            "address '" + address + "' of node " + node.nodeId() + " must have the form HOST:PORT");
      }
      for (NodeMetadata other : allNodes) {
        if (other.nodeId() != node.nodeId() && listAddresses(other).contains(address)) {
          throw newRefusal("address " + address + " already belongs to node " + other.nodeId());
        }
      }
    }
  }

  private static List<String> listAddresses(NodeMetadata node) {
    return List.of(node.clientAddress(), node.peerAddress());
  }

  private static PomeloException newRefusal(String reason) {
    return new PomeloException(ErrorCode.INVALID_ARGUMENT, reason);
  }
}
