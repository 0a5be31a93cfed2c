package io.pomelo.server.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.SynchronizeGroupRequest;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.metadata.WatchMetadataRequest;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.server.metadata.MetadataSynchronizer.ResponseCallback;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Encodes the requests of one group's {@link MetadataSynchronizer}, and selects the other groups to
 * ask.
 */
public final class MetadataRequests implements MetadataSynchronizer.RequestSender {
  private final int groupId;
  private final NodeRequestSender transport;
  private final Supplier<BootstrapPlan> plan;
  private final Supplier<GroupReport> report;
  private final GroupRemovalGuard guard;
  private final ExclusionProbe exclusionProbe;
  private final BooleanSupplier needsConfirmation;
  private final Runnable confirmationListener;

  /** The controller nodes that have been sent the plan, and have known no leader since. */
  private final Set<Integer> informedNodeIds = new HashSet<>();

  private long groupRequestCount;

  /**
   * @param needsConfirmation whether the group may have lost metadata
   * @param confirmationListener runs when the controller has confirmed that the group lacks none
   */
  public MetadataRequests(
      int groupId,
      NodeRequestSender transport,
      Supplier<BootstrapPlan> plan,
      Supplier<GroupReport> report,
      GroupRemovalGuard guard,
      ExclusionProbe exclusionProbe,
      BooleanSupplier needsConfirmation,
      Runnable confirmationListener) {
    this.groupId = groupId;
    this.transport = transport;
    this.plan = plan;
    this.report = report;
    this.guard = guard;
    this.exclusionProbe = exclusionProbe;
    this.needsConfirmation = needsConfirmation;
    this.confirmationListener = confirmationListener;
  }

  @Override
  public void sendWatchRequest(
      int nodeId, WatchMetadataRequest request, ResponseCallback callback) {
    SynchronizeGroupRequest synchronization =
        needsConfirmation.getAsBoolean()
            ? SynchronizeGroupRequest.createConfirmation(request, report.get())
            : new SynchronizeGroupRequest(request, report.get());
    sendRequest(
        nodeId,
        FrameType.SYNCHRONIZE_GROUP,
        synchronization,
        new ResponseCallback() {
          @Override
          public void onUpdate(MetadataUpdate update) {
            informedNodeIds.clear();
            // The response may be from a controller that a restore has replaced.
            if (exclusionProbe.isExclusionRefuted()) {
              guard.onControllerResponse(update);
            }
            if (synchronization.requestsConfirmation()
                && update.version() <= request.knownVersion()) {
              confirmationListener.run();
            }
            long planVersion = plan.get().topology().version();
            // Only a restore or a promotion creates a first value, and the controller exceeds it.
            if (planVersion > update.version() || RestoreGeneration.isFirstValue(planVersion)) {
              sendPlan(nodeId);
            }
            callback.onUpdate(update);
          }

          @Override
          public void onFailure(int leaderId) {
            callback.onFailure(leaderId);
          }
        });
  }

  /**
   * A controller node without a leader may be promoted next, and must then know every group whose
   * metadata it has to await.
   */
  private void handleWatchFailure(int nodeId, ErrorCode errorCode, int leaderId) {
    if (errorCode == ErrorCode.GROUP_NOT_FOUND) {
      guard.excludeGroup();
    } else if (errorCode == ErrorCode.METADATA_STALE) {
      // A recovering controller has declined to confirm, and may need this plan to finish.
      sendPlan(nodeId);
    }
    if (errorCode != ErrorCode.NOT_LEADER || leaderId != ErrorResponse.NO_LEADER) {
      informedNodeIds.remove(nodeId);
    } else if (informedNodeIds.add(nodeId)) {
      sendPlan(nodeId);
    }
  }

  private void sendPlan(int nodeId) {
    transport.sendRequest(
        nodeId, FrameType.BOOTSTRAP, plan.get(), NodeRequestSender.IGNORE_OUTCOME);
  }

  /**
   * Rotates over the groups at distances 1, 2, 4 and so on. A version then reaches all groups in a
   * logarithmic number of steps, over as few connections.
   */
  @Override
  public void queryOtherGroup(long knownVersion, ResponseCallback callback) {
    Topology current = plan.get().topology();
    List<Integer> groupIds = current.groups().stream().map(GroupMetadata::groupId).toList();
    int distanceCount = Integer.SIZE - Integer.numberOfLeadingZeros(groupIds.size() - 1);
    if (distanceCount > 0) {
      int distance = 1 << Math.floorMod(groupRequestCount, distanceCount);
      List<NodeMetadata> nodes =
          current.listGroupNodes(
              groupIds.get((groupIds.indexOf(groupId) + distance) % groupIds.size()));
      NodeMetadata node =
          nodes.get(Math.floorMod(groupRequestCount++ / distanceCount, nodes.size()));
      sendRequest(
          node.nodeId(), FrameType.GET_METADATA, new GetMetadataRequest(knownVersion), callback);
    }
  }

  private void sendRequest(
      int nodeId, FrameType type, Encodable request, ResponseCallback callback) {
    transport.sendRequest(
        nodeId,
        type,
        request,
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf body) {
            callback.onUpdate(MetadataUpdate.decode(body));
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            if (type == FrameType.SYNCHRONIZE_GROUP) {
              handleWatchFailure(nodeId, errorCode, error.leaderId());
            }
            callback.onFailure(error.leaderId());
          }
        });
  }
}
