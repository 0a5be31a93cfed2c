package io.pomelo.broker.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.AssignmentId;
import io.pomelo.protocol.consumer.AssignmentUpdate;
import io.pomelo.protocol.consumer.BeginLeaveRequest;
import io.pomelo.protocol.consumer.CommitProgressRequest;
import io.pomelo.protocol.consumer.CommitProgressResponse;
import io.pomelo.protocol.consumer.HeartbeatRequest;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.LeaveGroupRequest;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueAssignment;
import io.pomelo.protocol.consumer.QueueCommit;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.QueueRestriction;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** One consumer's membership, driven request by request on its own connection. */
public final class TestMember {
  public final RecordingConnection connection = new RecordingConnection();

  private final BrokerFixture fixture;
  private final JoinGroupRequest joinRequest;
  private final NavigableMap<Integer, QueueAssignment> assignmentsByQueueId = new TreeMap<>();
  private final Set<Integer> revokedQueueIds = new TreeSet<>();
  private long membershipId;
  private int version;

  private TestMember(BrokerFixture fixture, JoinGroupRequest joinRequest) {
    this.fixture = fixture;
    this.joinRequest = joinRequest;
  }

  /** Joins from the earliest message, without a tag filter. */
  public static TestMember joinGroup(
      BrokerFixture fixture, String consumerGroup, long memberId, TopicMetadata... topics) {
    return joinGroup(
        fixture,
        newJoinRequest(consumerGroup, memberId, StartPosition.EARLIEST, List.of(), topics));
  }

  public static TestMember joinGroup(BrokerFixture fixture, JoinGroupRequest request) {
    TestMember member = new TestMember(fixture, request);
    member.sendJoin();
    return member;
  }

  public static JoinGroupRequest newJoinRequest(
      String consumerGroup,
      long memberId,
      StartPosition startPosition,
      List<String> tags,
      TopicMetadata... topics) {
    return new JoinGroupRequest(
        consumerGroup,
        memberId,
        0,
        startPosition,
        Arrays.stream(topics).map(topic -> new TopicSubscription(topic.topicId(), tags)).toList());
  }

  public static void assertRefused(ErrorCode expected, Runnable request) {
    assertThatExceptionOfType(PomeloException.class)
        .isThrownBy(request::run)
        .extracting(PomeloException::getErrorCode)
        .isEqualTo(expected);
  }

  /** Advances time while only {@code members} send heartbeats. */
  public static void advanceWithHeartbeats(
      BrokerFixture fixture, long durationMs, TestMember... members) {
    for (long remainingMs = durationMs;
        remainingMs > 0;
        remainingMs -= HeartbeatRequest.INTERVAL_MS) {
      fixture.advanceMs(Math.min(remainingMs, HeartbeatRequest.INTERVAL_MS));
      Arrays.stream(members).forEach(TestMember::sendHeartbeat);
    }
  }

  public long getMembershipId() {
    return membershipId;
  }

  public List<Integer> getQueueIds() {
    return List.copyOf(assignmentsByQueueId.keySet());
  }

  public List<Integer> getRevokedQueueIds() {
    return List.copyOf(revokedQueueIds);
  }

  public QueueAssignment getAssignment(int queueId) {
    return Objects.requireNonNull(
        assignmentsByQueueId.get(queueId), "queue " + queueId + " is not granted");
  }

  public AssignmentUpdate sendJoin() {
    return requestAssignment(FrameType.JOIN_GROUP, joinRequest);
  }

  public AssignmentUpdate sendHeartbeat() {
    return requestAssignment(FrameType.HEARTBEAT, new HeartbeatRequest(membershipId, version));
  }

  /** Sends a heartbeat, and returns what the member may not handle in an owned queue. */
  public QueueRestriction readRestriction(int queueId) {
    AssignmentUpdate update =
        requestAssignment(
            FrameType.HEARTBEAT, new HeartbeatRequest(membershipId, version, List.of(queueId)));
    return Objects.requireNonNull(update.leases()).restrictions().stream()
        .filter(restriction -> restriction.queueId() == queueId)
        .findAny()
        .orElseThrow();
  }

  public AssignmentId getAssignmentId(int queueId) {
    return new AssignmentId(
        BrokerFixture.GROUP_ID, membershipId, queueId, getAssignment(queueId).epoch());
  }

  /** Without reports, this only declares that the member obeys key leases. */
  public TestMember updateKeyLeases(UpdateKeyLeasesRequest.Report... reports) {
    UpdateKeyLeasesRequest request = new UpdateKeyLeasesRequest(membershipId, List.of(reports));
    assertThat(fixture.executeRequest(connection, FrameType.UPDATE_KEY_LEASES, request).errorCode())
        .isEqualTo(ErrorCode.NONE);
    return this;
  }

  /** Commits one granted queue, and returns the rejected queue ids. */
  public List<Integer> commitProgress(int queueId, long watermark, OffsetRange... ranges) {
    return sendCommits(
        List.of(
            new QueueCommit(
                queueId,
                getAssignment(queueId).epoch(),
                new QueueProgress(watermark, List.of(ranges)),
                false)));
  }

  /** Returns the rejected queue ids. */
  public List<Integer> sendCommits(List<QueueCommit> commits) {
    return fixture
        .executeRequest(
            connection, FrameType.COMMIT_PROGRESS, new CommitProgressRequest(membershipId, commits))
        .decodeBody(CommitProgressResponse::decode)
        .rejectedQueueIds();
  }

  /** Sends a heartbeat, then releases the revoked queues without further progress. */
  public void releaseRevokedQueues() {
    sendHeartbeat();
    List<QueueCommit> commits =
        revokedQueueIds.stream()
            .map(this::getAssignment)
            .map(
                queueAssignment ->
                    new QueueCommit(
                        queueAssignment.queueId(),
                        queueAssignment.epoch(),
                        queueAssignment.progress(),
                        true))
            .toList();
    assertThat(sendCommits(commits)).isEmpty();
    assignmentsByQueueId.keySet().removeAll(revokedQueueIds);
    revokedQueueIds.clear();
  }

  /** Releases all queues except {@code retainedQueueIds}. */
  public void beginLeave(Integer... retainedQueueIds) {
    BeginLeaveRequest request = new BeginLeaveRequest(membershipId, List.of(retainedQueueIds));
    assertThat(fixture.executeRequest(connection, FrameType.BEGIN_LEAVE, request).errorCode())
        .isEqualTo(ErrorCode.NONE);
    assignmentsByQueueId.keySet().retainAll(request.retainedQueueIds());
  }

  public void leaveGroup() {
    assertThat(
            fixture
                .executeRequest(
                    connection, FrameType.LEAVE_GROUP, new LeaveGroupRequest(membershipId))
                .errorCode())
        .isEqualTo(ErrorCode.NONE);
  }

  /** Opens a stream of all granted queues, from the watermarks of their grants. */
  public TestStream openStream(int creditBytes) {
    TestStream stream = new TestStream(fixture, membershipId, creditBytes);
    stream.addQueues(
        assignmentsByQueueId.values().stream()
            .map(
                queueAssignment ->
                    new StreamQueue(
                        queueAssignment.queueId(),
                        queueAssignment.epoch(),
                        queueAssignment.progress().watermark()))
            .toArray(StreamQueue[]::new));
    return stream;
  }

  private AssignmentUpdate requestAssignment(FrameType type, Encodable request) {
    AssignmentUpdate update =
        fixture.executeRequest(connection, type, request).decodeBody(AssignmentUpdate::decode);
    membershipId = update.membershipId();
    version = update.version();
    update
        .assignedQueues()
        .forEach(
            queueAssignment ->
                assignmentsByQueueId.put(queueAssignment.queueId(), queueAssignment));
    assignmentsByQueueId
        .values()
        .removeIf(queueAssignment -> update.deletedTopicIds().contains(queueAssignment.topicId()));
    revokedQueueIds.addAll(update.revokedQueueIds());
    return update;
  }
}
