package io.pomelo.broker.consumer.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.AssignmentId;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.InheritedCommit;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.CommitSource;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.HeldLease;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesResponse;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueAncestry;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest.Report;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.LayoutEditor;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The topic starts with queue 0 and ten messages, and a split opens queue 1. */
class KeyLeaseTest {
  private static final String GROUP = "stock";
  private static final int CHILD_ID = 1;
  private static final long HOLDER = 11;
  private static final LeasedKeys RUNNING_KEY =
      new LeasedKeys(false, List.of(KeyHash.hashKey(new byte[] {'k'})), List.of());

  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);

  @BeforeEach
  void fillQueue() {
    fixture.updateMetadata(
        new LayoutEditor(fixture.getBroker().getMetadata()).enableShards().build());
    TestProducer producer = fixture.newProducer("");
    IntStream.range(0, 10)
        .forEach(index -> producer.send(TestMessage.of(orders, "key-" + index, "body")));
  }

  @Test
  void nextOwnerWaitsOnlyWithTheLeasedKeyAndThenLearnsItsProgress() {
    TestMember first = join(2);
    AssignmentId assignment = first.getAssignmentId(0);
    TestMember second = join(1);

    first.updateKeyLeases(createReport(assignment, RUNNING_KEY, 3));
    fixture.publishCheckpoint();
    fixture.restart();
    assertThat(second.readRestriction(0).keys()).isEqualTo(RUNNING_KEY);
    assertThat(second.getAssignment(0).progress().watermark()).isEqualTo(3);

    first.updateKeyLeases(createReport(assignment, LeasedKeys.NONE, 4));
    first.updateKeyLeases(createReport(assignment, RUNNING_KEY, 3));
    assertThat(second.readRestriction(0).keys())
        .as("after a delayed request")
        .isEqualTo(LeasedKeys.NONE);
    assertThat(second.readRestriction(0).progress().watermark()).isEqualTo(4);
  }

  @Test
  void leaseEndsWithItsHoldersMembership() {
    TestMember first = join(2);
    TestMember second = join(1);
    first.updateKeyLeases(createReport(first.getAssignmentId(0), RUNNING_KEY, 0));

    TestMember.advanceWithHeartbeats(fixture, Member.LEASE_MS - 500, second);
    assertThat(second.readRestriction(0).keys()).isEqualTo(RUNNING_KEY);
    TestMember.advanceWithHeartbeats(fixture, 1000, second);

    assertThat(second.readRestriction(0).keys()).isEqualTo(LeasedKeys.NONE);
  }

  @Test
  void leaseEndsWithItsTopic() {
    TestMember first = join(2);
    join(1);
    first.updateKeyLeases(createReport(first.getAssignmentId(0), RUNNING_KEY, 0));
    assertThat(first.sendHeartbeat().leases().heldLeases()).hasSize(1);

    fixture.deleteTopic("orders");

    assertThat(first.sendHeartbeat().leases().heldLeases()).isEmpty();
  }

  @Test
  void oldClientGetsNoQueueWithALeasedKey() {
    TestMember first = join(2);
    AssignmentId assignment = first.getAssignmentId(0);
    TestMember old = TestMember.joinGroup(fixture, GROUP, 1, orders);

    first.updateKeyLeases(createReport(assignment, RUNNING_KEY, 0));
    assertThat(old.sendHeartbeat().assignedQueues()).isEmpty();
    first.updateKeyLeases(createReport(assignment, LeasedKeys.NONE, 0));

    assertThat(old.sendHeartbeat().assignedQueues()).hasSize(1);
  }

  @Test
  void resetVoidsTheCommitsOfALeaseButKeepsItsKeys() {
    TestMember first = join(2);
    AssignmentId assignment = first.getAssignmentId(0);
    TestMember second = join(1);
    first.updateKeyLeases(createReport(assignment, RUNNING_KEY, 5));

    execute(FrameType.CHANGE_PROGRESS, createReset(1));
    first.updateKeyLeases(createReport(assignment, RUNNING_KEY, 6));

    assertThat(second.readRestriction(0).keys()).isEqualTo(RUNNING_KEY);
    assertThat(getProgress(0).watermark()).isEqualTo(1);
  }

  @Test
  void splitCopiesProgressAndAssignsNoChildUntilTheOwnerHasStopped() {
    TestMember owner = join(1);
    AssignmentId assignment = owner.getAssignmentId(0);
    owner.commitProgress(0, 2, new OffsetRange(4, 6));
    TestMember other = join(2);

    splitQueue();
    assertThat(getProgress(CHILD_ID))
        .isEqualTo(new QueueProgress(2, List.of(new OffsetRange(4, 6))));
    assertThat(other.sendHeartbeat().assignedQueues()).isEmpty();
    assertThat(owner.sendHeartbeat().leases().heldLeases())
        .map(HeldLease::assignment)
        .containsExactly(assignment);

    owner.updateKeyLeases(createReport(assignment, LeasedKeys.NONE, 100));
    assertThat(List.of(getProgress(0), getProgress(CHILD_ID)))
        .as("progress up to the split offset")
        .containsOnly(new QueueProgress(10, List.of()));
    assertThat(other.sendHeartbeat().assignedQueues()).hasSize(1);
  }

  @Test
  void oldClientReleasesASplitQueueAndItsCommitReachesAllChildren() {
    TestMember old = TestMember.joinGroup(fixture, GROUP, 1, orders);
    int epoch = old.getAssignment(0).epoch();

    splitQueue();
    assertThat(old.commitProgress(0, 7)).isEmpty();
    assertThat(old.sendHeartbeat().revokedQueueIds()).containsExactly(0);
    assertThat(
            execute(
                    FrameType.FETCH,
                    new FetchRequest(old.getMembershipId(), epoch, 0, 7, 10, KeyHash.NO_KEY, 1000))
                .errorCode())
        .isEqualTo(ErrorCode.STALE_EPOCH);
    old.releaseRevokedQueues();

    assertThat(old.sendHeartbeat().assignedQueues())
        .map(assignment -> assignment.progress().watermark())
        .containsExactly(7L, 7L);
  }

  @Test
  void readerCannotFetchAQueueThatHasLostKeys() {
    FetchRequest fetch = FetchRequest.withoutGroup(0, 0, 1000).withHashRange(HashRange.ALL);
    assertThat(execute(FrameType.FETCH, fetch).errorCode()).isEqualTo(ErrorCode.NONE);

    splitQueue();

    assertThat(execute(FrameType.FETCH, fetch).errorCode()).isEqualTo(ErrorCode.METADATA_STALE);
  }

  @Test
  void resetOfAnEarlierLayoutIsRefused() {
    join(1);
    ChangeProgressRequest reset = createReset(1).withLayoutVersion(orders.layoutVersion());

    splitQueue();

    assertThat(execute(FrameType.CHANGE_PROGRESS, reset).errorCode())
        .isEqualTo(ErrorCode.QUEUE_SEALED);
  }

  @Test
  void childIsNotLockedUntilTheParentsHolderHasCommittedItsBuffer() {
    changeLock(HOLDER, 0, /* release= */ false);
    commitOffset(0, 0);
    splitQueue();
    fixture.publishCheckpoint();
    fixture.restart();

    assertThat(changeLock(HOLDER, CHILD_ID, /* release= */ false)).isFalse();
    assertThat(changeLock(HOLDER + 1, CHILD_ID, /* release= */ false)).isFalse();
    commitOffset(CHILD_ID, 4);
    commitOffset(0, 10);

    assertThat(changeLock(HOLDER + 1, CHILD_ID, /* release= */ false)).isTrue();
    assertThat(getProgress(CHILD_ID).watermark()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, CHILD_ID})
  void releaseByTheParentsHolderFreesTheChild(int releasedId) {
    changeLock(HOLDER, 0, /* release= */ false);
    splitQueue();

    changeLock(HOLDER, releasedId, /* release= */ true);

    assertThat(changeLock(HOLDER + 1, CHILD_ID, /* release= */ false)).isTrue();
  }

  @Test
  void inheritedCommitCountsOnlyFromTheChildsWatermark() {
    changeLock(HOLDER, 0, /* release= */ false);
    commitOffset(0, 2);
    splitQueue();

    commitInChild(3, 5, /* isFinal= */ false);
    assertThat(getProgress(CHILD_ID).watermark())
        .as("watermark after a commit with a gap")
        .isEqualTo(2);
    commitInChild(2, 5, /* isFinal= */ false);
    assertThat(changeLock(HOLDER + 1, CHILD_ID, /* release= */ false)).isFalse();
    commitInChild(2, 7, /* isFinal= */ true);

    assertThat(getProgress(CHILD_ID).watermark()).isEqualTo(7);
    assertThat(changeLock(HOLDER + 1, CHILD_ID, /* release= */ false)).isTrue();
  }

  @Test
  void ancestrySurvivesARestart() {
    splitQueue();
    fixture.publishCheckpoint();
    fixture.restart();

    assertThat(
            Stream.of(0, CHILD_ID)
                .map(queueId -> fixture.getBroker().getQueues().getEpochs().getAncestry(queueId)))
        .containsExactly(
            new QueueAncestry(QueueAncestry.NO_PARENT, 0, 10), new QueueAncestry(0, 10, 0));
  }

  private void commitInChild(long startOffset, long endOffset, boolean isFinal) {
    InheritedCommit commit =
        new InheritedCommit(
            CHILD_ID, startOffset, endOffset, isFinal, new CommitSource(HOLDER, 1, 1));
    execute(
        FrameType.COMMIT_OFFSETS,
        new CommitOffsetsRequest(GROUP, 0, List.of(), List.of(), List.of(), List.of(commit)));
  }

  private TestMember join(long memberId) {
    return TestMember.joinGroup(fixture, GROUP, memberId, orders).updateKeyLeases();
  }

  private void splitQueue() {
    fixture.updateMetadata(
        new LayoutEditor(fixture.getBroker().getMetadata())
            .splitQueues(
                "orders",
                new TreeSet<>(List.of(KeyHash.ROUTING_HASH_COUNT / 2)),
                (_, _) -> CHILD_ID)
            .build());
  }

  private Report createReport(AssignmentId assignment, LeasedKeys keys, long watermark) {
    return new Report(orders.topicId(), assignment, keys, new QueueProgress(watermark, List.of()));
  }

  private ChangeProgressRequest createReset(long offset) {
    return new ChangeProgressRequest(
        new SubscriptionId(GROUP, orders.topicId()),
        false,
        Action.RESET,
        List.of(new QueueOffset(0, offset)));
  }

  private boolean changeLock(long holderId, int queueId, boolean release) {
    return execute(
            FrameType.LOCK_QUEUES,
            new LockQueuesRequest(GROUP, 0, holderId, 0, release, List.of(queueId)))
        .decodeBody(LockQueuesResponse::decode)
        .queueIds()
        .contains(queueId);
  }

  private void commitOffset(int queueId, long offset) {
    execute(
        FrameType.COMMIT_OFFSETS,
        new CommitOffsetsRequest(
            GROUP, 0, List.of(new OffsetCommit(queueId, HOLDER, offset, false, false))));
  }

  private QueueProgress getProgress(int queueId) {
    return fixture.getBroker().getConsumers().getState().findProgress(GROUP, queueId);
  }

  private RecordingConnection.Frame execute(FrameType type, Encodable body) {
    return fixture.executeRequest(new RecordingConnection(), type, body);
  }
}
