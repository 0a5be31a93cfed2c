package io.pomelo.controller.operation;

import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.ShardCatalog;
import io.pomelo.controller.metadata.UnappliedDeletions;
import io.pomelo.controller.metadata.UnappliedDeletions.Deletion;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.AlterTopicRequest;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.MetadataChangeRequest;
import io.pomelo.protocol.metadata.MetadataChangeResponse;
import io.pomelo.raft.machine.Proposer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Holds the requests that change a topic until its broker groups have applied the change, for one
 * term of leadership. A group that is cut off from the controller keeps serving, so until then it
 * may accept sends to a deleted topic, or discard messages under the old settings.
 */
public final class TopicChangeGate {
  /** Well below a client's request timeout, so that it learns the cause. It retries until then. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long REMOVAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_HELD_REQUESTS = 4096;

  /**
   * @param outcome what the error says about the request if it times out
   */
  private record HeldRequest(
      Request request,
      Map<Integer, Long> versionsByGroupId,
      String outcome,
      long deadlineNanos,
      Runnable response) {}

  private final MetadataCatalog catalog;
  private final Proposer proposer;
  private final Clock clock;
  private final GroupReports reports;
  private final List<HeldRequest> heldRequests = new ArrayList<>();
  private long nextRemovalNanos;

  TopicChangeGate(MetadataCatalog catalog, Proposer proposer, Clock clock, GroupReports reports) {
    this.catalog = catalog;
    this.proposer = proposer;
    this.clock = clock;
    this.reports = reports;
    nextRemovalNanos = clock.getMonotonicNanos();
  }

  /** Throws the retryable OVERLOADED while a group may still have a deleted topic {@code name}. */
  public void checkCreation(String name) {
    List<Integer> awaitedGroupIds = listAwaitedGroupIds(getDeletionVersions(name));
    if (!awaitedGroupIds.isEmpty()) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          describeDelay(
              "topic '%s' was not created: the deletion of an earlier one is stored"
                  .formatted(name),
              awaitedGroupIds));
    }
  }

  /** Reports the success of {@code change}, which {@code version} contains. */
  public void sendResponse(Request request, MetadataChangeRequest change, long version) {
    Runnable response = () -> request.sendResponse(new MetadataChangeResponse(version));
    switch (change) {
      case DeleteTopicRequest delete -> awaitDeletion(request, delete.name(), response);
      // The deletion may have been proposed, but not applied, when the creation was checked.
      case CreateTopicRequest create ->
          holdRequest(
              request,
              getDeletionVersions(create.name()),
              "the new topic '%s' is stored, as is the deletion of an earlier one"
                  .formatted(create.name()),
              response);
      // Attributes discard nothing, and a RocketMQ client's first use of a topic may set one.
      case AlterTopicRequest alter when alter.hasSettings() -> {
        Map<Integer, Long> versionsByGroupId = getDeletionVersions(alter.name());
        ShardCatalog.listOwnerGroupIds(catalog.getMetadata(), alter.name())
            .forEach(groupId -> versionsByGroupId.merge(groupId, version, Math::max));
        holdRequest(
            request,
            versionsByGroupId,
            "the change of topic '%s' is stored".formatted(alter.name()),
            response);
      }
      default -> response.run();
    }
  }

  /** The sender of a repeated deletion concludes from TOPIC_NOT_FOUND that it has finished. */
  public void sendRefusal(Request request, MetadataChangeRequest change, PomeloException refusal) {
    Runnable response = () -> request.sendError(refusal.getErrorCode(), refusal.getMessage());
    if (change instanceof DeleteTopicRequest delete
        && refusal.getErrorCode() == ErrorCode.TOPIC_NOT_FOUND) {
      awaitDeletion(request, delete.name(), response);
    } else {
      response.run();
    }
  }

  /** Fails the held requests, when leadership is lost. */
  public void failRequests() {
    for (HeldRequest held : heldRequests) {
      held.request()
          .sendError(ErrorCode.LEADERSHIP_LOST, "the node no longer leads the controller");
    }
  }

  void poll() {
    advanceRequests();
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - nextRemovalNanos >= 0) {
      nextRemovalNanos = nowNanos + REMOVAL_INTERVAL_NANOS;
      removeAppliedDeletions();
    }
  }

  private void advanceRequests() {
    if (!heldRequests.isEmpty()) {
      List<HeldRequest> requests = List.copyOf(heldRequests);
      heldRequests.clear();
      requests.forEach(this::advanceRequest);
    }
  }

  private void awaitDeletion(Request request, String name, Runnable response) {
    holdRequest(
        request,
        getDeletionVersions(name),
        "the deletion of topic '%s' is stored".formatted(name),
        response);
  }

  private void holdRequest(
      Request request, Map<Integer, Long> versionsByGroupId, String outcome, Runnable response) {
    long deadlineNanos = clock.getMonotonicNanos() + TIMEOUT_NANOS;
    advanceRequest(new HeldRequest(request, versionsByGroupId, outcome, deadlineNanos, response));
  }

  private void advanceRequest(HeldRequest held) {
    List<Integer> awaitedGroupIds = listAwaitedGroupIds(held.versionsByGroupId());
    if (awaitedGroupIds.isEmpty()) {
      held.response().run();
    } else if (clock.getMonotonicNanos() - held.deadlineNanos() < 0
        && heldRequests.size() < MAX_HELD_REQUESTS) {
      heldRequests.add(held);
    } else {
      held.request()
          .sendError(ErrorCode.OVERLOADED, describeDelay(held.outcome(), awaitedGroupIds));
    }
  }

  private static String describeDelay(String outcome, List<Integer> awaitedGroupIds) {
    return "%s, but broker groups %s have not applied it, and may still serve the topic as before; repeat the command when they reach the controller"
        .formatted(outcome, awaitedGroupIds);
  }

  private List<Integer> listAwaitedGroupIds(Map<Integer, Long> versionsByGroupId) {
    return versionsByGroupId.entrySet().stream()
        .filter(entry -> isAwaited(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<Integer, Long> getDeletionVersions(String name) {
    Map<Integer, Long> versionsByGroupId = new TreeMap<>();
    catalog
        .getDeletions()
        .streamDeletions()
        .filter(deletion -> deletion.topicName().equals(name))
        .forEach(
            deletion ->
                deletion
                    .groupIds()
                    .forEach(id -> versionsByGroupId.merge(id, deletion.version(), Math::max)));
    return versionsByGroupId;
  }

  private boolean isAwaited(int groupId, long version) {
    return !reports.hasApplied(groupId, version)
        && catalog.getMetadata().getTopology().findGroup(groupId) != null;
  }

  private void removeAppliedDeletions() {
    List<Long> replicatedVersions = new ArrayList<>();
    List<Long> localVersions = new ArrayList<>();
    for (Deletion deletion : catalog.getDeletions().streamDeletions().toList()) {
      if (deletion.groupIds().stream().noneMatch(id -> isAwaited(id, deletion.version()))) {
        (deletion.isReplicated() ? replicatedVersions : localVersions).add(deletion.version());
      }
    }
    catalog.getDeletions().removeDeletions(localVersions);
    if (!replicatedVersions.isEmpty()) {
      proposer.proposeCommand(
          UnappliedDeletions.COMMAND_TYPE,
          body -> Wire.writeList(body, replicatedVersions, Wire::writeVarLong));
    }
  }
}
