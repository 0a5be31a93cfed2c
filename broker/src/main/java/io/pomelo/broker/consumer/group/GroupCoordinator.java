package io.pomelo.broker.consumer.group;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.membership.FailureReports;
import io.pomelo.broker.consumer.membership.LeaseTable;
import io.pomelo.broker.consumer.progress.ChangeFence;
import io.pomelo.broker.consumer.progress.ExpiredOffsets;
import io.pomelo.broker.consumer.progress.SubscriptionEditor;
import io.pomelo.broker.consumer.state.AssignmentReader;
import io.pomelo.broker.consumer.state.ConsumerGroup;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.subscription.SubscriptionService;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.BeginLeaveRequest;
import io.pomelo.protocol.consumer.CommitProgressRequest;
import io.pomelo.protocol.consumer.HeartbeatRequest;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.LeaveGroupRequest;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.TimedJoinRequest;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.GroupDelivery;
import io.pomelo.protocol.inspection.ListSubscriptionsRequest;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.security.Principal;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;

/**
 * Serves the control requests of consumers, and applies their commands. A request is checked for
 * form before it is proposed, and against the state when it is applied.
 */
public final class GroupCoordinator {
  // The command bodies are JoinGroupRequest, CommitProgressRequest and LeaveGroupRequest.

  // The command bodies are an i64 membership id and a HeartbeatRequest.

  private static final long SILENCE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Clock clock;

  private final ReplicatedLog log;
  private final Proposer proposer;
  private final RecordIds recordIds;
  private final GroupState state;
  private final SubscriptionService subscriptions;
  private final LeaseTable leases;
  private final GroupInspector inspector;
  private final SubscriptionEditor editor;
  private final KeyLeaseService keyLeases;
  private final ChangeFence changeFence = new ChangeFence();
  private final Dispatcher dispatcher;

  /** Members whose removal this leader has proposed. They must not be given another lease. */
  private final LongHashSet expiredMembershipIds = new LongHashSet();

  /** Members whose suspension this leader has proposed and not yet applied. */
  private final LongHashSet suspendingMembershipIds = new LongHashSet();

  /** Members whose heartbeat awaits a majority. They are not silent, and send no other. */
  private final LongHashSet confirmingMembershipIds = new LongHashSet();

  private long nextSilenceCheckNanos;

  /** Until this time, a member that a restore has removed may still hold its lease. */
  private long joinDelayEndNanos;

  public GroupCoordinator(
      BrokerContext context,
      GroupState state,
      SubscriptionService subscriptions,
      ExpiredOffsets expiredOffsets) {
    this.subscriptions = subscriptions;
    clock = context.clock();
    this.state = state;
    log = context.log();
    proposer = context.proposer();
    leases = new LeaseTable(context.clock(), log);
    state.addListener(leases);
    recordIds = context.recordIds();
    recordIds.addRestoreListener(this::resetConsumers);
    joinDelayEndNanos = clock.getMonotonicNanos();
    dispatcher = context.dispatcher();
    dispatcher.registerRequestHandler(
        FrameType.JOIN_GROUP, TimedJoinRequest::decode, this::handleJoin);
    dispatcher.registerRequestHandler(
        FrameType.HEARTBEAT, HeartbeatRequest::decode, this::handleHeartbeat);
    dispatcher.registerRequestHandler(
        FrameType.COMMIT_PROGRESS, CommitProgressRequest::validate, this::handleCommit);
    dispatcher.registerRequestHandler(
        FrameType.LEAVE_GROUP, LeaveGroupRequest::decode, this::handleLeave);
    dispatcher.registerRequestHandler(
        FrameType.BEGIN_LEAVE, BeginLeaveRequest::decode, this::handleBeginLeave);
    dispatcher.registerCommandHandler(CommandType.BEGIN_LEAVE, this::applyBeginLeave);
    dispatcher.registerCommandHandler(CommandType.JOIN_GROUP, this::applyJoin);
    dispatcher.registerCommandHandler(CommandType.COMMIT_PROGRESS, this::applyCommit);
    dispatcher.registerCommandHandler(CommandType.REMOVE_MEMBER, this::applyRemoval);
    dispatcher.registerCommandHandler(CommandType.SUSPEND_MEMBER, this::applySuspension);
    dispatcher.registerCommandHandler(CommandType.RESUME_MEMBER, this::applyResumption);
    FailureReports reports = new FailureReports(context.clock());
    inspector =
        new GroupInspector(context.groupId(), dispatcher, state, leases, reports, expiredOffsets);
    editor = new SubscriptionEditor(proposer, state, subscriptions, reports, changeFence);
    editor.registerHandlers(dispatcher);
    keyLeases = new KeyLeaseService(context, state);
  }

  public SubscriptionEditor getEditor() {
    return editor;
  }

  public List<GroupDelivery> listDeliveries(
      int queueId, long offset, long position, Principal principal, String firstGroup) {
    return inspector.listDeliveries(queueId, offset, position, principal, firstGroup);
  }

  public Page<SubscriptionStatus> listSubscriptions(Cursor cursor) {
    return inspector.listSubscriptions(new ListSubscriptionsRequest("", cursor));
  }

  public void poll() {
    if (log.isLeader()) {
      leases.expireLeases(this::proposeExpiry);
      keyLeases.expireImports();
      if (clock.getMonotonicNanos() - nextSilenceCheckNanos >= 0) {
        nextSilenceCheckNanos = clock.getMonotonicNanos() + SILENCE_CHECK_INTERVAL_NANOS;
        leases.listSilentMembershipIds().stream()
            .filter(membershipId -> !confirmingMembershipIds.contains(membershipId))
            .forEach(this::proposeSuspension);
      }
    }
  }

  public boolean isLeaseEnding() {
    return leases.isLeaseEnding();
  }

  public void onConnectionClosed(ClientConnection connection) {
    if (log.isLeader()) {
      leases.listMembershipIds(connection).forEach(this::proposeSuspension);
    }
  }

  public void onLeadershipGained() {
    changeFence.onLeadershipGained(clock.getMonotonicNanos());
    leases.inheritLeases(state.getMembers());
    // Members could not renew their leases during the election.
    nextSilenceCheckNanos = clock.getMonotonicNanos() + LeaseTable.SILENCE_THRESHOLD_NANOS;
  }

  public void onLeadershipLost() {
    leases.clearLeases();
    keyLeases.onLeadershipLost();
    expiredMembershipIds.clear();
    suspendingMembershipIds.clear();
  }

  private void proposeSuspension(long membershipId) {
    if (!isSuspended(membershipId)) {
      suspendingMembershipIds.add(membershipId);
      proposer.proposeCommand(
          CommandType.SUSPEND_MEMBER,
          target -> {
            target.writeLong(membershipId);
            if (log.getFormatVersion() >= FormatVersion.V3) {
              target.writeLong(leases.getRemainingNanos(membershipId));
            }
          });
    }
  }

  private boolean isSuspended(long membershipId) {
    Member member = state.findMember(membershipId);
    return member != null
        && (member.isSuspended() || suspendingMembershipIds.contains(membershipId));
  }

  private void proposeExpiry(long membershipId) {
    expiredMembershipIds.add(membershipId);
    proposer.proposeCommand(CommandType.REMOVE_MEMBER, new LeaveGroupRequest(membershipId));
  }

  /** Consumers that outlive a restore have offsets of the lost history, which must not count. */
  private void resetConsumers(long unusedId) {
    state.getDirectory().listSubscriptions().stream()
        .filter(subscription -> subscription.getMembers().isEmpty())
        .forEach(Subscription::markQueuesReset);
    if (!state.getMembers().isEmpty()) {
      joinDelayEndNanos = clock.getMonotonicNanos() + LeaseTable.EXPIRY_NANOS;
    }
    state.getMembers().stream().map(Member::getMembershipId).toList().forEach(state::removeMember);
    state.getDirectory().raiseLastMembershipId(unusedId);
    state.getRegistry().renumberEntries(unusedId);
  }

  private void handleJoin(Request request, TimedJoinRequest timedJoin) {
    JoinGroupRequest join = timedJoin.join();
    if (log.isLeader()
        && (recordIds.isRestorePending() || clock.getMonotonicNanos() - joinDelayEndNanos < 0)) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "the group was restored, and waits for the leases of its earlier members to end");
    }
    if (!proposer.checkLeadership(request)) {
      return;
    }
    if (startsAtLatest(join) && timedJoin.startAgeMs() == 0) {
      state.getMigration().checkLatestStart(join);
    }
    subscriptions.prepareJoin(request, timedJoin, () -> proposeJoin(request, join));
  }

  private boolean startsAtLatest(JoinGroupRequest join) {
    return join.startPosition() == StartPosition.LATEST
        && join.topics().stream()
            .anyMatch(
                topic ->
                    state
                            .getDirectory()
                            .findSubscription(
                                new SubscriptionId(join.consumerGroup(), topic.topicId()))
                        == null);
  }

  private void proposeJoin(Request request, JoinGroupRequest join) {
    ConsumerGroup group = state.getDirectory().findGroup(join.consumerGroup());
    Member member = group == null ? null : group.findMember(join.memberId());
    if (log.isLeader() && member != null && !isSuspended(member.getMembershipId())) {
      // A suspension that follows this command would make the leader refuse the join.
      postponeExpiry(request, member);
    }
    proposer.proposeRequest(request, CommandType.JOIN_GROUP, join);
  }

  /** A member whose renewal awaits a commit is not silent. The client's lease is unchanged. */
  private void postponeExpiry(Request request, Member member) {
    if (!expiredMembershipIds.contains(member.getMembershipId())) {
      leases.startLease(member, request.connection());
    }
  }

  private void handleHeartbeat(Request request, HeartbeatRequest heartbeat) {
    if (!proposer.checkLeadership(request)) {
      return;
    }
    if (isSuspended(heartbeat.membershipId())) {
      postponeExpiry(request, Objects.requireNonNull(state.findMember(heartbeat.membershipId())));
      proposer.proposeRequest(request, CommandType.RESUME_MEMBER, heartbeat);
      return;
    }
    confirmingMembershipIds.add(heartbeat.membershipId());
    log.confirmRenewal(
        heartbeat.membershipId(),
        confirmed -> {
          confirmingMembershipIds.remove(heartbeat.membershipId());
          if (confirmed && log.isLeader()) {
            renewLease(request, heartbeat);
          } else {
            request.sendError(
                ErrorCode.NOT_LEADER,
                log.getLeaderId(),
                "the node lost leadership before a majority confirmed the lease");
          }
        });
  }

  /** Answers a request for which a majority has confirmed this leader since the request arrived. */
  private void renewLease(Request request, HeartbeatRequest heartbeat) {
    long membershipId = heartbeat.membershipId();
    Member member = state.findMember(membershipId);
    if (member == null
        || expiredMembershipIds.contains(membershipId)
        || recordIds.isRestorePending()) {
      request.sendError(ErrorCode.UNKNOWN_MEMBER, GroupState.describeUnknownMember(membershipId));
    } else if (isSuspended(membershipId)) {
      request.sendError(
          ErrorCode.OVERLOADED,
          "membership " + membershipId + " was suspended after this request arrived");
    } else {
      leases.startLease(member, request.connection());
      request.sendResponse(new AssignmentReader(state, member).createUpdate(heartbeat));
    }
  }

  private void handleCommit(Request request, ByteBuf body) {

    proposer.proposeRequest(request, CommandType.COMMIT_PROGRESS, body);
  }

  private void handleBeginLeave(Request request, BeginLeaveRequest leave) {
    if (log.isLeader()) {
      state.checkFormatVersion(FrameType.BEGIN_LEAVE, FormatVersion.V2);
    }
    proposer.proposeRequest(request, CommandType.BEGIN_LEAVE, leave);
  }

  private void handleLeave(Request request, LeaveGroupRequest leave) {
    proposer.proposeRequest(request, CommandType.REMOVE_MEMBER, leave);
  }

  private boolean applyJoin(Command command) {
    JoinGroupRequest join = JoinGroupRequest.decode(command.body());
    try {
      if (log.getFormatVersion() >= FormatVersion.V2) {
        state.checkGeneration(join);
      }
      state.checkJoin(join);
      state.checkSubscribed(join);
    } catch (PomeloException refusal) {
      command.sendError(refusal.getErrorCode(), refusal.getMessage());
      return true;
    }
    Member member = state.joinGroup(join);
    subscriptions.onMemberJoined(member);
    leases.resumeMember(member);
    if (command.request() != null) {
      renewLease(command.request(), new HeartbeatRequest(member.getMembershipId(), 0));
    }
    return true;
  }

  private boolean applySuspension(Command command) {
    long membershipId = command.body().readLong();
    suspendingMembershipIds.remove(membershipId);
    Member member = state.findMember(membershipId);
    if (member != null) {
      leases.suspendMember(
          member, command.body().isReadable() ? command.body().readLong() : Long.MAX_VALUE);
    }
    return true;
  }

  private boolean applyResumption(Command command) {
    HeartbeatRequest heartbeat = HeartbeatRequest.decode(command.body());
    Member member = state.findMember(heartbeat.membershipId());
    if (member != null) {
      leases.resumeMember(member);
    }
    if (command.request() != null) {
      renewLease(command.request(), heartbeat);
    }
    return true;
  }

  private boolean applyCommit(Command command) {
    long membershipId = CommitProgressRequest.getMembershipId(command.body());
    Member member = state.findMember(membershipId);
    if (member == null) {
      command.sendError(ErrorCode.UNKNOWN_MEMBER, GroupState.describeUnknownMember(membershipId));
    } else {
      command.sendResponse(state.commitProgress(member, command.body()));
    }
    return true;
  }

  private boolean applyBeginLeave(Command command) {
    state.beginLeave(BeginLeaveRequest.decode(command.body()));
    command.sendResponse(Encodable.EMPTY);
    return true;
  }

  private boolean applyRemoval(Command command) {
    long membershipId = LeaveGroupRequest.decode(command.body()).membershipId();
    state.removeMember(membershipId);
    expiredMembershipIds.remove(membershipId);
    command.sendResponse(Encodable.EMPTY);
    return true;
  }
}
