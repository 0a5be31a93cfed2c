package io.pomelo.client.consumer.membership;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.LeaderChannel;
import io.pomelo.client.cluster.NodeListener;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.dispatch.HandlerDispatcher;
import io.pomelo.client.consumer.fetch.ReplicaSelector;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.consumer.options.SubscribedTopic;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.client.consumer.source.MessageSource;
import io.pomelo.client.consumer.source.SourceSet;
import io.pomelo.client.consumer.source.TopicSet;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.protocol.consumer.AssignmentChanged;
import io.pomelo.protocol.consumer.AssignmentUpdate;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.HeartbeatRequest;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.TimedJoinRequest;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.frame.FrameType;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a consumer joined to its consumer group in one broker group: joins, renews the lease, and
 * joins again when the leader has ended the membership. One join or heartbeat is in flight at a
 * time, so assignment updates arrive in order.
 */
public final class GroupMember implements MessageSource, NodeListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupMember.class);
  private static final Duration HEARTBEAT_INTERVAL =
      Duration.ofMillis(HeartbeatRequest.INTERVAL_MS);

  private enum State {
    RUNNING,
    CLOSING,
    LEAVING,
    CLOSED
  }

  private final ConsumerContext context;
  private final SourceSet sourceSet;
  private final LeaderChannel leader;
  private final OwnedQueues queues;
  private final ReplicaSelector replicas;
  private final Deadline lease;
  private final Deadline nextRequest;
  private final Deadline nextRenewal;
  private final HandlerDispatcher dispatcher;
  private final TopicSet topics;
  private @Nullable GroupMembership membership;
  private State state = State.RUNNING;
  private boolean requestInFlight;
  private boolean started;
  private boolean hasSubscribed;

  /** Whether the last update needed a newer layout. */
  private boolean awaitsLayout;

  private int failureCount;

  /** A retry topic that is deleted and created again has another id, and no subscription. */
  private final Set<Integer> subscribedRetryTopicIds = new HashSet<>();

  /**
   * The count of layouts that have added queues in this broker group, now and at the last answered
   * join. Layout versions would fall at a restore.
   */
  private long newQueuesVersion;

  private long joinedVersion;

  /** Whether the last request needed metadata that the leader has not applied. */
  private boolean isLeaderStale;

  public GroupMember(ConsumerContext context, SourceSet sourceSet, int groupId) {
    this.context = context;
    this.sourceSet = sourceSet;
    this.leader = context.cluster().getGroupLeader(groupId);
    this.queues =
        new OwnedQueues(
            context.cluster().getMetadataCache(), groupId, context.stoppingAssignments());
    this.replicas = new ReplicaSelector(context, groupId);
    this.lease = new Deadline(context.getClock());
    this.nextRequest = new Deadline(context.getClock());
    this.nextRenewal = new Deadline(context.getClock());
    this.dispatcher =
        new HandlerDispatcher(
            context, sourceSet, queues, lease, replicas, this::getMembershipId, this::returnCredit);
    this.topics = new TopicSet(context.cluster(), queues, dispatcher);
    context.cluster().getConnections().addListener(this);
  }

  @Override
  public void poll() {
    dispatcher.poll();
    if (state == State.CLOSING) {
      continueClosing();
    }
    if (state == State.RUNNING || state == State.CLOSING) {
      sendRequestIfDue();
      if (membership != null) {
        membership.poll();
      }
    }
  }

  @Override
  public boolean hasStarted() {
    return started;
  }

  @Override
  public boolean hasSubscribed() {
    return hasSubscribed;
  }

  @Override
  public TopicSet getTopics() {
    return topics;
  }

  @Override
  public OwnedQueues getQueues() {
    return queues;
  }

  @Override
  public HandlerDispatcher getDispatcher() {
    return dispatcher;
  }

  /** New queues may belong to a topic that the membership lacks, which another join adds. */
  @Override
  public void updateTopic(SubscribedTopic topic) {
    if (topics.updateTopic(topic)) {
      newQueuesVersion++;
      nextRequest.setAfter(Duration.ZERO);
    }
  }

  @Override
  public void beginClose() {
    if (state != State.RUNNING) {
      return;
    }
    state = State.CLOSING;
    dispatcher.beginClose();
    if (membership != null) {
      membership.beginClose();
    }
  }

  @Override
  public boolean isClosed() {
    return state == State.CLOSED;
  }

  @Override
  public void onPush(int nodeId, FrameType type, ByteBuf body) {
    if (membership == null) {
      return;
    }
    if (type != FrameType.ASSIGNMENT_CHANGED) {
      membership.handleStreamPush(nodeId, type, body);
    } else if (AssignmentChanged.decode(body).membershipId() == getMembershipId()) {
      nextRequest.setAfter(Duration.ZERO);
    }
  }

  @Override
  public void onDisconnected(int nodeId) {
    if (membership != null) {
      membership.getStream().abandonReplica(nodeId, "the connection closed");
    }
  }

  private long getMembershipId() {
    return membership == null ? FetchRequest.NO_MEMBERSHIP : membership.getMembershipId();
  }

  private void returnCredit() {
    if (membership != null) {
      membership.getStream().returnCredit();
    }
  }

  private void sendRequestIfDue() {
    if (requestInFlight || !(nextRequest.hasPassed() || (awaitsLayout && sourceSet.isCurrent()))) {
      return;
    }
    awaitsLayout = false;
    nextRequest.setAfter(HEARTBEAT_INTERVAL);
    // A leader that cannot reach the controller refuses the join, but serves the present queues.
    boolean needsHeartbeat = membership != null && isLeaderStale && nextRenewal.hasPassed();
    isLeaderStale = false;
    if (needsJoin() && !needsHeartbeat) {
      sendJoin();
    } else if (membership != null) {
      if (needsJoin()) {
        nextRequest.setAfter(Duration.ZERO);
      }
      sendLeaseRequest(FrameType.HEARTBEAT, membership.createHeartbeat());
    }
  }

  private boolean needsJoin() {
    return (membership == null || joinedVersion < newQueuesVersion)
        && !topics.listTopics().isEmpty();
  }

  private void sendJoin() {
    StartPosition startPosition = context.options().startPosition();
    List<SubscribedTopic> retryTopics =
        topics.listTopics().stream()
            .filter(SubscribedTopic::isRetryTopic)
            .filter(topic -> !subscribedRetryTopicIds.contains(topic.metadata().topicId()))
            .toList();
    if (startPosition == StartPosition.EARLIEST || retryTopics.isEmpty()) {
      List<SubscribedTopic> otherTopics =
          context.startTime().hasReturned()
              ? List.of()
              : sourceSet.listTopicsOutside(queues.getGroupId());
      sendLeaseRequest(
          FrameType.JOIN_GROUP,
          new TimedJoinRequest(
              createJoin(topics.listTopics(), otherTopics, startPosition),
              context.startTime().getMsSinceReturn(),
              toSubscriptions(otherTopics)));
      return;
    }
    // The retry topic may already hold failures from other broker groups, which LATEST would skip.
    sendRequest(
        FrameType.JOIN_GROUP,
        createJoin(retryTopics, List.of(), StartPosition.EARLIEST),
        update -> {
          retryTopics.forEach(topic -> subscribedRetryTopicIds.add(topic.metadata().topicId()));
          sendJoin();
        });
  }

  private JoinGroupRequest createJoin(
      List<SubscribedTopic> joinedTopics,
      List<SubscribedTopic> otherTopics,
      StartPosition startPosition) {
    return new JoinGroupRequest(
        context.options().consumerGroup(),
        context.memberId(),
        Stream.concat(joinedTopics.stream(), otherTopics.stream())
            .mapToLong(topic -> topic.metadata().computeRequiredVersion(queues.getGroupId()))
            .max()
            .orElseThrow(),
        startPosition,
        toSubscriptions(joinedTopics));
  }

  private static List<TopicSubscription> toSubscriptions(List<SubscribedTopic> topics) {
    return topics.stream()
        .map(topic -> topic.selector().toSubscription(topic.metadata().topicId()))
        .toList();
  }

  /**
   * The lease counts from before the transmission, so it ends here before it does at the leader.
   */
  private void sendLeaseRequest(FrameType type, Encodable body) {
    long sentAtNanos = context.getClock().getMonotonicNanos();
    long sentVersion = type == FrameType.JOIN_GROUP ? newQueuesVersion : joinedVersion;
    sendRequest(
        type,
        body,
        update -> {
          joinedVersion = sentVersion;
          applyUpdate(update, sentAtNanos);
          hasSubscribed =
              hasSubscribed
                  || (joinedVersion == newQueuesVersion && !awaitsLayout && hasApplicationQueues());
        });
  }

  private boolean hasApplicationQueues() {
    return topics.listTopics().stream()
        .anyMatch(
            topic ->
                !topic.isRetryTopic()
                    && !topic.metadata().listRanges(queues.getGroupId()).isEmpty());
  }

  private void sendRequest(
      FrameType type, Encodable body, Consumer<AssignmentUpdate> responseHandler) {
    requestInFlight = true;
    leader.sendRequest(
        new Call<>(type, body, AssignmentUpdate::decode),
        context.cluster().getRequestTimeout(),
        Callback.of(
            update -> {
              requestInFlight = false;
              failureCount = 0;
              responseHandler.accept(update);
            },
            this::handleFailure));
  }

  private void applyUpdate(AssignmentUpdate update, long sentAtNanos) {
    if (membership != null && membership.getMembershipId() != update.membershipId()) {
      // A repeated join found the membership ended, and has created another.
      discardMembership();
    }
    if (membership == null) {
      membership =
          new GroupMembership(
              context, sourceSet, topics, queues, dispatcher, replicas, update.membershipId());
      replicas.setFollowerNumber(update.membershipId());
      started = true;
    }
    if (state != State.RUNNING) {
      membership.beginClose();
      if (state != State.CLOSING || membership.getMembershipId() != update.membershipId()) {
        return;
      }
    }
    awaitsLayout = !membership.applyUpdate(update);
    if (state == State.RUNNING) {
      update.deletedTopicIds().forEach(topics::removeTopic);
    }
    lease.setAt(sentAtNanos + TimeUnit.MILLISECONDS.toNanos(update.leaseMs()));
    nextRenewal.setAt(sentAtNanos + HEARTBEAT_INTERVAL.toNanos());
    dispatcher.resumeFifos();
    membership.poll();
  }

  private void handleFailure(RequestException failure) {
    if (failure.getErrorCode() == ErrorCode.TOPIC_NOT_FOUND) {
      topics.removeDeletedTopics(() -> requestInFlight = false);
      return;
    }
    requestInFlight = false;
    isLeaderStale = failure.getErrorCode() == ErrorCode.METADATA_STALE;
    nextRequest.setAfter(failure.getRetryDelay(failureCount++, context.getRuntime().getRandom()));
    if (failure.getErrorCode() == ErrorCode.UNKNOWN_MEMBER) {
      discardMembership();
    } else if (failure.getErrorCode() == ErrorCode.OVERLOADED) {
      context.startTime().setDelayCause(String.valueOf(failure.getMessage()));
    } else if (!failure.isRetryable()) {
      context.stopListener().onStopRequested(failure);
    }
  }

  /** While closing, the membership is kept so that its last commit reports any lost progress. */
  private void discardMembership() {
    if (membership != null && state == State.RUNNING) {
      LOGGER.warn(
          RecoveryEvent.CONSUMER_LEASE_EXPIRED.getMarker(),
          "The lease of a member of consumer group {} expired in broker group {}; joining again",
          context.options().consumerGroup(),
          queues.getGroupId());
      membership.discard();
      membership = null;
      dispatcher.dropQueues(queues.listQueues());
    }
  }

  private void continueClosing() {
    if (membership == null) {
      // A join in flight may create a membership, which must be left.
      if (!requestInFlight && (dispatcher.isDrained() || topics.listTopics().isEmpty())) {
        finishClosing();
      }
    } else if (membership.isReadyToLeave()) {
      state = State.LEAVING;
      membership.leaveGroup(this::finishClosing);
    }
  }

  private void finishClosing() {
    state = State.CLOSED;
    dispatcher.dropQueues(queues.listQueues());
    context.cluster().getConnections().removeListener(this);
  }
}
