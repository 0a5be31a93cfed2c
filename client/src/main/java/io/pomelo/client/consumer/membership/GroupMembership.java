package io.pomelo.client.consumer.membership;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.LeaderChannel;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.dispatch.HandlerDispatcher;
import io.pomelo.client.consumer.fetch.ReplicaSelector;
import io.pomelo.client.consumer.fetch.StreamReceiver;
import io.pomelo.client.consumer.options.SubscribedTopic;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.client.consumer.source.SourceSet;
import io.pomelo.client.consumer.source.TopicSet;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.AssignmentUpdate;
import io.pomelo.protocol.consumer.HeartbeatRequest;
import io.pomelo.protocol.consumer.HeldLease;
import io.pomelo.protocol.consumer.KeyLeaseStatus;
import io.pomelo.protocol.consumer.LeaveGroupRequest;
import io.pomelo.protocol.consumer.QueueAssignment;
import io.pomelo.protocol.consumer.StreamClosed;
import io.pomelo.protocol.frame.FrameType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One membership in one broker group, from a successful join until it ends or is left. */
final class GroupMembership {
  private static final Duration LEAVE_TIMEOUT = Duration.ofSeconds(2);

  private final ConsumerContext context;
  private final LeaderChannel leader;
  private final SourceSet sourceSet;
  private final TopicSet topics;
  private final OwnedQueues queues;
  private final HandlerDispatcher dispatcher;
  private final long membershipId;
  private final StreamReceiver stream;
  private final ProgressCommitter committer;
  private final QueueReleaser releaser;
  private final FailureReporter failureReporter;
  private @Nullable EarlyRelease earlyRelease;
  private final QueueRestrictions restrictions;
  private final HeldLeases leases;
  private boolean isClosing;
  private int version;

  GroupMembership(
      ConsumerContext context,
      SourceSet sourceSet,
      TopicSet topics,
      OwnedQueues queues,
      HandlerDispatcher dispatcher,
      ReplicaSelector replicas,
      long membershipId) {
    this.context = context;
    this.leader = context.cluster().getGroupLeader(queues.getGroupId());
    this.queues = queues;
    this.dispatcher = dispatcher;
    this.membershipId = membershipId;
    this.stream =
        new StreamReceiver(context, replicas, queues, dispatcher.getBudget(), membershipId);
    this.committer = new ProgressCommitter(context, leader, queues, membershipId);
    this.leases = new HeldLeases(context, leader, membershipId, dispatcher::hasLease);
    this.releaser = new QueueReleaser(context, queues, dispatcher, committer, leases);
    queues.setMembershipId(membershipId);
    this.topics = topics;
    this.sourceSet = sourceSet;
    this.restrictions = new QueueRestrictions(context.options().ordering(), queues);

    this.failureReporter =
        new FailureReporter(
            context,
            leader,
            dispatcher.getBlockedKeys(),
            new LeasedCallReporter(queues.getGroupId(), leases, topics, dispatcher.getRefetcher()),
            membershipId);
  }

  long getMembershipId() {
    return membershipId;
  }

  /** Ends a membership that the leader no longer knows. */
  void discard() {
    stream.close();
    leases.markEnded();
  }

  StreamReceiver getStream() {
    return stream;
  }

  HeartbeatRequest createHeartbeat() {
    return new HeartbeatRequest(membershipId, version, restrictions.listQueueIds());
  }

  void poll() {
    stream.poll();

    releaser.poll();
    leases.poll();
    if (earlyRelease != null) {
      earlyRelease.poll();
    }
    committer.poll();
    failureReporter.poll();
    List<OwnedQueue> repositionedQueues = queues.takeRepositionedQueues();
    if (!repositionedQueues.isEmpty()) {
      stream.updateQueues(
          repositionedQueues.stream().map(OwnedQueue::getQueueId).toList(), repositionedQueues);
    }
  }

  /**
   * Processes the key leases, and the assignments and revocations that are newer than the known
   * version. Returns false if the update needs a newer layout, and must be requested again.
   */
  boolean applyUpdate(AssignmentUpdate update) {
    KeyLeaseStatus status = update.leases();
    boolean isLayoutCurrent =
        sourceSet.requireLayout(
            update.metadataVersion(),
            status == null ? List.of() : status.decidedMoveIds(),
            leader.getLeaderId());
    if (status != null) {
      leases.applyStatus(status);
      status.heldLeases().forEach(lease -> acceptLease(lease, isLayoutCurrent));
    }
    restrictions.applyUpdate(update);
    boolean hasAllQueues =
        isLayoutCurrent
            || update.assignedQueues().stream()
                .allMatch(assignment -> findTopic(assignment) != null);
    if (update.version() > version && hasAllQueues) {
      applyAssignments(update);
    }
    return isLayoutCurrent;
  }

  /**
   * A response of another group, with the lease's assignment, may still be in transit. It has no
   * effect once the layout has the move.
   */
  private void acceptLease(HeldLease lease, boolean isLayoutCurrent) {
    boolean isLocal = lease.assignment().groupId() == queues.getGroupId();
    if (sourceSet.stopAssignment(lease.assignment()) && isLocal) {
      // The queue was split, and its entries in transit include the keys of other queues.
      stream.reopenStream();
    }
    if (isLocal || isLayoutCurrent) {
      leases.addLease(lease);
    }
  }

  private void applyAssignments(AssignmentUpdate update) {
    List<OwnedQueue> assignedQueues = new ArrayList<>();
    List<OwnedQueue> replacedQueues = new ArrayList<>();
    for (QueueAssignment queueAssignment : update.assignedQueues()) {
      SubscribedTopic topic = findTopic(queueAssignment);
      if (queueAssignment.epoch() > version && topic != null) {
        Optional.ofNullable(queues.findQueue(queueAssignment.queueId()))
            .ifPresent(replacedQueues::add);
        OwnedQueue queue = queues.addQueue(topic, queueAssignment);
        assignedQueues.add(queue);
        restrictions.addQueue(queue, queueAssignment, update);
      }
    }
    restrictions.applyUpdate(update);
    dispatcher.stopQueues(replacedQueues);
    if (isClosing) {
      dispatcher.stopQueues(assignedQueues);
    }
    releaser.revokeQueues(update.revokedQueueIds());
    stream.updateQueues(List.of(), assignedQueues);
    version = update.version();
  }

  /** Handles a DELIVER or STREAM_CLOSED push, unless it belongs to another stream. */
  void handleStreamPush(int nodeId, FrameType type, ByteBuf body) {
    if (type == FrameType.DELIVER && stream.isCurrentStream(nodeId, body.readInt())) {
      stream.onFrameReceived(dispatcher.acceptEntries(body));
    } else if (type == FrameType.STREAM_CLOSED) {
      StreamClosed push = StreamClosed.decode(body);
      if (stream.isCurrentStream(nodeId, push.streamId())) {
        context.readFailures().recordError(nodeId, push.errorCode(), push.message());
        stream.abandonReplica(nodeId, push.message());
      }
    }
  }

  /** Repeating this has no effect. */
  void beginClose() {
    if (!isClosing) {
      isClosing = true;
      stream.close();
      dispatcher.stopQueues(queues.listQueues());
    }
    // A consumer that leaves only this broker group may join it again, and get the same membership.
    if (earlyRelease == null && !context.handlerPool().mayStartCalls()) {
      earlyRelease = new EarlyRelease(context, leader, queues, committer, membershipId);
    }
  }

  /** Returns whether all progress is known, after {@link #beginClose}. */
  boolean isReadyToLeave() {
    return (dispatcher.isDrained() || topics.listTopics().isEmpty()) && !committer.isCommitting();
  }

  /** Commits the final progress, leaves the group, and then runs {@code completion}. */
  void leaveGroup(Runnable completion) {
    committer.commitProgress(
        context.cluster().getRequestTimeout(),
        Callback.of(
            response -> leases.sendReports(() -> sendLeave(completion)),
            failure -> {
              // A restore can remove a broker group together with its progress.
              if (context
                      .cluster()
                      .getMetadataCache()
                      .getMetadata()
                      .getTopology()
                      .findGroup(queues.getGroupId())
                  == null) {
                completion.run();
                return;
              }
              context
                  .stopListener()
                  .onStopRequested(
                      new PomeloException(
                          failure.getErrorCode(),
                          "the last progress in broker group "
                              + queues.getGroupId()
                              + " was not confirmed, so handled messages may be delivered again: "
                              + failure.getMessage(),
                          failure));
              completion.run();
            }));
  }

  /** Returns null if the queue of {@code grant} is not known yet, or has been removed. */
  private @Nullable SubscribedTopic findTopic(QueueAssignment queueAssignment) {
    SubscribedTopic topic = topics.findTopic(queueAssignment.topicId());
    return topic != null && topic.hasQueue(queues.getGroupId(), queueAssignment.queueId())
        ? topic
        : null;
  }

  /** A failure is ignored, because the membership also ends with its lease. */
  private void sendLeave(Runnable completion) {
    leader.sendWithRetries(
        Call.withEmptyResponse(FrameType.LEAVE_GROUP, new LeaveGroupRequest(membershipId)),
        LEAVE_TIMEOUT,
        Callback.of(response -> completion.run(), failure -> completion.run()));
  }
}
