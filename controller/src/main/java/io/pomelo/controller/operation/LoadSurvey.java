package io.pomelo.controller.operation;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.growth.DescribeLoadRequest;
import io.pomelo.protocol.growth.GroupLoad;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Asks the leader of every group for its load, once. */
final class LoadSurvey {
  /** Bounds the controller's memory and the planner's work in a large cluster. */
  private static final int MAX_TOTAL_SAMPLE_COUNT = 1 << 18;

  /** Below a client's request timeout, so that the client learns the cause. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Map<Integer, LeaderCall> callsByGroupId = new TreeMap<>();
  private final Map<Integer, GroupLoad> loadsByGroupId = new TreeMap<>();
  private final Clock clock;
  private final long deadlineNanos;
  private final DescribeLoadRequest request;

  /** Omits a draining group without shards, which may be gone. */
  LoadSurvey(ClusterMetadata metadata, Clock clock) {
    this.clock = clock;
    deadlineNanos = clock.getMonotonicNanos() + TIMEOUT_NANOS;
    request =
        new DescribeLoadRequest(
            DescribeLoadRequest.ALL_TOPICS, MAX_TOTAL_SAMPLE_COUNT / metadata.getGroups().size());
    for (GroupMetadata group : metadata.getGroups()) {
      int groupId = group.groupId();
      if (group.isActive()
          || metadata.getShards().shards().stream().anyMatch(shard -> shard.groupId() == groupId)) {
        callsByGroupId.put(
            groupId,
            new LeaderCall(
                metadata.listGroupNodes(groupId),
                clock,
                body -> loadsByGroupId.put(groupId, GroupLoad.decode(body))));
      }
    }
  }

  void sendRequests(NodeRequestSender sender) {
    callsByGroupId
        .values()
        .forEach(call -> call.sendIfDue(sender, FrameType.DESCRIBE_LOAD, () -> request));
  }

  List<Integer> listAwaitedGroupIds() {
    return callsByGroupId.keySet().stream().filter(id -> !loadsByGroupId.containsKey(id)).toList();
  }

  boolean hasTimedOut() {
    return clock.getMonotonicNanos() - deadlineNanos >= 0;
  }

  Map<Integer, GroupLoad> getLoads() {
    return loadsByGroupId;
  }
}
