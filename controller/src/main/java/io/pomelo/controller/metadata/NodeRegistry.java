package io.pomelo.controller.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.NodeProfile;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The replicated profile of each node that has answered the controller, so that a later leader
 * knows the zone and the budgets of a lost one. It needs format version 4.
 */
public final class NodeRegistry {
  /** The command that {@link #createCommand} builds. No frame type has this code. */
  public static final int COMMAND_TYPE = 46;

  private static final String SECTION = "node-registry";

  private final SortedMap<Integer, NodeProfile> profilesByNodeId = new TreeMap<>();

  private final SortedSet<Integer> drainedGroupIds = new TreeSet<>();

  /** Of the groups that have had a restore or a promotion. An entry outlasts its group. */
  private final SortedMap<Integer, Long> generationsByGroupId = new TreeMap<>();

  /** The groups that each client address has left. An entry outlasts its node's removal. */
  private final SortedMap<String, SortedSet<Integer>> formerGroupIdsByAddress = new TreeMap<>();

  /** Records the members of {@code previous} whose address has left their group. */
  public void recordDepartures(Topology previous, Topology current) {
    if (previous.version() == current.version()) {
      return;
    }
    for (NodeMetadata member : previous.listBrokerNodes()) {
      if (!member.equals(current.findNode(member.nodeId()))) {
        formerGroupIdsByAddress
            .computeIfAbsent(member.clientAddress(), _ -> new TreeSet<>())
            .add(member.groupId());
      }
    }
  }

  /** Returns whether outdated metadata can name the node's address for another group. */
  public boolean hasServedOtherGroup(NodeMetadata node, int groupId) {
    return formerGroupIdsByAddress
        .getOrDefault(node.clientAddress(), Collections.emptySortedSet())
        .stream()
        .anyMatch(formerId -> formerId != groupId);
  }

  /** Records a group that has handed over all of its data, unlike one that was given up. */
  void recordDrainedGroup(int groupId) {
    drainedGroupIds.add(groupId);
  }

  public boolean isGroupDrained(int groupId) {
    return drainedGroupIds.contains(groupId);
  }

  /** Returns the highest restore generation that a leader of the group has reported. */
  public long getRestoreGeneration(int groupId) {
    return generationsByGroupId.getOrDefault(groupId, 0L);
  }

  /** {@code generationsByGroupId} must be empty below format version 5. */
  public static Encodable createCommand(
      List<NodeProfile> profiles, SortedMap<Integer, Long> generationsByGroupId) {
    return target -> {
      Wire.writeList(target, profiles);
      writeGenerations(target, generationsByGroupId);
    };
  }

  /** Stores the profiles and generations of a command, and drops the profiles of removed nodes. */
  public void applyCommand(ByteBuf body, Topology topology) {
    readProfiles(body);
    readGenerations(body);
    profilesByNodeId.keySet().removeIf(nodeId -> topology.findNode(nodeId) == null);
  }

  public Optional<NodeProfile> findProfile(int nodeId) {
    return Optional.ofNullable(profilesByNodeId.get(nodeId));
  }

  /** Returns an empty string if the node has no zone, or has never answered. */
  public String getZone(int nodeId) {
    return findProfile(nodeId).map(NodeProfile::zone).orElse("");
  }

  /** Throws unless a node of {@code topology} has {@code zone}. */
  void checkLeaderZone(String zone, Topology topology) {
    SortedSet<String> zones = new TreeSet<>();
    topology.nodes().forEach(node -> zones.add(getZone(node.nodeId())));
    if (zones.contains(zone)) {
      return;
    }
    zones.remove("");
    List<Integer> silentIds =
        topology.listBrokerNodes().stream()
            .map(NodeMetadata::nodeId)
            .filter(nodeId -> !profilesByNodeId.containsKey(nodeId))
            .toList();
    String refusal = "leader-zone: no node has zone '%s'; the zones are %s".formatted(zone, zones);
    // The client repeats the request, since a new cluster registers its nodes within seconds.
    throw silentIds.isEmpty()
        ? new PomeloException(ErrorCode.INVALID_ARGUMENT, refusal)
        : new PomeloException(
            ErrorCode.METADATA_STALE, refusal + ", and nodes " + silentIds + " have not answered");
  }

  public void restoreCheckpoint(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      readProfiles(section);
      drainedGroupIds.addAll(Wire.readList(section, Wire::readVarInt));
      int addressCount = section.isReadable() ? Wire.readCount(section) : 0;
      for (int index = 0; index < addressCount; index++) {
        formerGroupIdsByAddress.put(
            Wire.readString(section), new TreeSet<>(Wire.readList(section, Wire::readVarInt)));
      }
      readGenerations(section);
    }
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    if (!profilesByNodeId.isEmpty()
        || !drainedGroupIds.isEmpty()
        || !formerGroupIdsByAddress.isEmpty()
        || !generationsByGroupId.isEmpty()) {
      ByteBuf section = Unpooled.buffer();
      Wire.writeList(section, profilesByNodeId.values());
      Wire.writeList(section, drainedGroupIds, Wire::writeVarInt);
      // Below format version 5, there are none, and the section must equal that of release 0.4.0.
      if (!formerGroupIdsByAddress.isEmpty() || !generationsByGroupId.isEmpty()) {
        Wire.writeVarInt(section, formerGroupIdsByAddress.size());
      }
      formerGroupIdsByAddress.forEach(
          (address, groupIds) -> {
            Wire.writeString(section, address);
            Wire.writeList(section, groupIds, Wire::writeVarInt);
          });
      writeGenerations(section, generationsByGroupId);
      builder.addSection(SECTION, section);
    }
  }

  private static void writeGenerations(ByteBuf target, SortedMap<Integer, Long> generations) {
    if (!generations.isEmpty()) {
      Wire.writeList(
          target,
          generations.entrySet(),
          (buffer, entry) -> {
            Wire.writeVarInt(buffer, entry.getKey());
            Wire.writeVarLong(buffer, entry.getValue());
          });
    }
  }

  private void readGenerations(ByteBuf source) {
    for (int count = source.isReadable() ? Wire.readCount(source) : 0; count > 0; count--) {
      generationsByGroupId.put(Wire.readVarInt(source), Wire.readVarLong(source));
    }
  }

  private void readProfiles(ByteBuf source) {
    Wire.readList(source, NodeProfile::decode)
        .forEach(profile -> profilesByNodeId.put(profile.nodeId(), profile));
  }
}
