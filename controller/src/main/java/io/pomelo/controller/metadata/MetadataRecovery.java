package io.pomelo.controller.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.AddGroupRequest;
import io.pomelo.protocol.metadata.AddSpareRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the controller up to date after a restore or a promotion, for one term of leadership. It
 * copies the metadata that it has lost from a broker group, begins the restore generation, and
 * publishes the addresses that an operator has given to the nodes directly.
 */
public final class MetadataRecovery {
  /** The command whose body is a full image, which replaces older metadata. */
  public static final int ADOPTION_COMMAND_TYPE = 230;

  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataRecovery.class);

  /** A group that no topology lists is awaited for this long after its last report. */
  private static final long UNKNOWN_GROUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record ReportedVersion(long version, long receivedNanos) {}

  private final MetadataCatalog catalog;
  private final ReplicatedLog log;
  private final Proposer proposer;
  private final Clock clock;
  private final ClusterMetadata initialMetadata;
  private final Map<Integer, ReportedVersion> versionsByGroupId = new TreeMap<>();

  /** The nodes of {@link #initialMetadata} whose own group knows their addresses better. */
  private final Set<NodeMetadata> outdatedNodes = new HashSet<>();

  private Topology plannedTopology = ClusterMetadata.EMPTY.getTopology();
  private long proposalPosition = -1;
  private int requestCount;

  public MetadataRecovery(
      MetadataCatalog catalog, ReplicatedLog log, Proposer proposer, Clock clock) {
    this.clock = clock;
    initialMetadata = catalog.getMetadata();
    this.catalog = catalog;
    this.log = log;
    this.proposer = proposer;
  }

  public void recordVersion(int groupId, long appliedVersion) {
    ReportedVersion previous =
        versionsByGroupId.put(
            groupId, new ReportedVersion(appliedVersion, clock.getMonotonicNanos()));
    if (previous == null && appliedVersion > initialMetadata.getVersion()) {
      outdatedNodes.addAll(initialMetadata.listGroupNodes(groupId));
    }
  }

  /** Returns whether a change could reuse a version that some group has with other content. */
  public boolean isPending() {
    return log.getRestoreGeneration()
        > RestoreGeneration.getGeneration(catalog.getMetadata().getVersion());
  }

  /**
   * Returns the groups that have not reported, or that have a version which the controller lacks.
   */
  public List<Integer> listAwaitedGroupIds() {
    return listPossibleGroupIds().stream()
        .filter(groupId -> !catalog.isGroupRemoved(groupId))
        .filter(groupId -> !versionsByGroupId.containsKey(groupId) || isAhead(groupId))
        .toList();
  }

  /**
   * Throws GROUP_NOT_FOUND if the recovery continues without a group that has reported. That group
   * would otherwise accept sends until the generation begins.
   */
  public void checkGroupRecoverable(int groupId) {
    if (isPending()
        && !catalog.isGroupRemoved(groupId)
        && !listPossibleGroupIds().contains(groupId)) {
      throw new PomeloException(
          ErrorCode.GROUP_NOT_FOUND, "the restored cluster has no group " + groupId);
    }
  }

  /**
   * Proposes the new generation without the reports of {@code groupIds}, which must be exactly the
   * awaited groups. The caller proposes their removal next. Throws if that would be refused.
   */
  public void finishWithoutGroups(List<Integer> groupIds) {
    if (!groupIds.isEmpty() && groupIds.stream().allMatch(catalog::isGroupRemoved)) {
      // The request is a repetition, which apply answers.
      return;
    }
    if (!isPending() || groupIds.stream().anyMatch(versionsByGroupId::containsKey)) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "groups %s cannot be abandoned: the controller does not wait for the first report of each after a restore or a promotion"
              .formatted(groupIds));
    }
    // Before the first poll, the planned addresses are unknown.
    if (plannedTopology.nodes().isEmpty()
        || isProposalPending()
        || !Set.copyOf(groupIds).equals(Set.copyOf(listAwaitedGroupIds()))) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the controller waits for the metadata of groups %s, but the request names %s"
              .formatted(listAwaitedGroupIds(), groupIds));
    }
    catalog.checkAbandonment(groupIds);

    proposeNewVersion(plannedTopology);
  }

  private Set<Integer> listPossibleGroupIds() {
    Topology published = catalog.getMetadata().getTopology();
    Set<Integer> groupIds = new TreeSet<>();
    published.groups().forEach(group -> groupIds.add(group.groupId()));
    // The lost versions may have added groups.
    if (plannedTopology.version() > published.version()) {
      plannedTopology.groups().forEach(group -> groupIds.add(group.groupId()));
    }
    versionsByGroupId.forEach(
        (groupId, reported) -> {
          // Such a group sends its plan next, which cannot replace one of a later version.
          if (reported.version() > plannedTopology.version()
              && clock.getMonotonicNanos() - reported.receivedNanos()
                  < UNKNOWN_GROUP_TIMEOUT_NANOS) {
            groupIds.add(groupId);
          }
        });
    return groupIds;
  }

  /** {@code topology} is the newest that the node has from any source. */
  public void poll(NodeRequestSender sender, Topology topology) {
    plannedTopology = topology;
    if (isProposalPending()) {
      return;
    }
    if (!isPending() || listAwaitedGroupIds().isEmpty()) {
      if (catalog.getUnpublishedMove() == null) {
        proposeNewVersion(topology);
      }
      return;
    }
    List<NodeMetadata> sources =
        topology.nodes().stream().filter(node -> isAhead(node.groupId())).toList();
    if (!sources.isEmpty()) {
      requestImage(sender, sources.get(Math.floorMod(requestCount++, sources.size())).nodeId());
    }
  }

  /**
   * Clients may hold versions that were lost, and the new generation replaces them. It must begin
   * together with any new addresses, or a change in between would override those with the old ones.
   */
  private void proposeNewVersion(Topology topology) {
    ClusterMetadata metadata = catalog.getMetadata();
    long generation = log.getRestoreGeneration();
    // A group can apply an ordinary version before this replica does, but not such a one.
    if (RestoreGeneration.isFirstValue(topology.version())
        && topology.version() > metadata.getTopology().version()) {
      proposalPosition =
          proposer.proposeCommand(
              Relocation.COMMAND_TYPE,
              new Relocation(
                  Math.max(topology.version(), RestoreGeneration.getFirstValue(generation)),
                  topology.nodes().stream()
                      .filter(node -> !isPending() || !outdatedNodes.contains(node))
                      .toList()));
    } else if (isPending() && topology.version() > metadata.getTopology().version()) {
      // The controller and all groups have lost that topology, but nodes keep it until they see a
      // higher version. An empty relocation publishes the surviving topology in such a version.
      proposalPosition =
          proposer.proposeCommand(
              Relocation.COMMAND_TYPE,
              new Relocation(RestoreGeneration.getFirstValue(generation), List.of()));
    } else if (isPending()) {
      proposalPosition =
          proposer.proposeCommand(
              CatalogStep.COMMAND_TYPE,
              new CatalogStep(
                  metadata.getVersion(),
                  CatalogStep.Action.BEGIN_GENERATION,
                  List.of((int) (generation >>> Short.SIZE), (int) (generation & 0xffff))));
    }
    if (isPending()
        && topology.version() > metadata.getTopology().version()
        && log.getFormatVersion() >= FormatVersion.V4) {
      proposeLostRegistrations(topology, metadata, generation);
    }
  }

  /**
   * Registers the groups and spares again that only the nodes' plans list. A group that has
   * reported without being ahead has applied no metadata since its addition, and so has no queues.
   */
  private void proposeLostRegistrations(
      Topology topology, ClusterMetadata metadata, long generation) {
    for (GroupMetadata group : topology.groups()) {
      if (metadata.getTopology().findGroup(group.groupId()) == null
          && versionsByGroupId.containsKey(group.groupId())) {
        List<NodeMetadata> nodes = topology.listGroupNodes(group.groupId());
        proposalPosition =
            proposer.proposeCommand(
                FrameType.ADD_GROUP.getCode(),
                new AddGroupRequest(
                    new UUID(generation, nodes.getFirst().nodeId()),
                    nodes,
                    group.initialDirectoryIds()));
      }
    }
    for (NodeMetadata spare : topology.listSpareNodes()) {
      if (metadata.findNode(spare.nodeId()) == null) {
        proposalPosition =
            proposer.proposeCommand(
                FrameType.ADD_SPARE.getCode(),
                new AddSpareRequest(new UUID(generation, spare.nodeId()), spare));
      }
    }
  }

  private void requestImage(NodeRequestSender sender, int nodeId) {
    sender.sendRequest(
        nodeId,
        FrameType.GET_METADATA,
        new GetMetadataRequest(0),
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf body) {
            MetadataUpdate image = MetadataUpdate.decode(body);
            if (log.isLeader()
                && !isProposalPending()
                && image.version() > catalog.getMetadata().getVersion()) {
              LOGGER.warn(
                  "The controller has lost the metadata after version {}, and copies version {} from node {}",
                  catalog.getMetadata().getVersion(),
                  image.version(),
                  nodeId);
              proposalPosition = proposer.proposeCommand(ADOPTION_COMMAND_TYPE, image);
            }
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            // The next poll asks another node.
          }
        });
  }

  private boolean isProposalPending() {
    return log.getAppliedPosition() <= proposalPosition;
  }

  private boolean isAhead(int groupId) {
    ReportedVersion reported = versionsByGroupId.get(groupId);
    return reported != null
        && reported.version() > catalog.getMetadataForGroup(groupId).getVersion();
  }
}
