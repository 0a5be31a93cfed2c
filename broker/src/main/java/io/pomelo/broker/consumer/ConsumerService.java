package io.pomelo.broker.consumer;

import io.pomelo.broker.admission.ReplicaBacklog;
import io.pomelo.broker.consumer.assignment.SelfAssignmentService;
import io.pomelo.broker.consumer.delivery.FetchService;
import io.pomelo.broker.consumer.delivery.ReadScheduler;
import io.pomelo.broker.consumer.delivery.ReplicaHealth;
import io.pomelo.broker.consumer.delivery.StreamService;
import io.pomelo.broker.consumer.group.GroupCoordinator;
import io.pomelo.broker.consumer.membership.MemberFilterTable;
import io.pomelo.broker.consumer.progress.DeadLetterBacklog;
import io.pomelo.broker.consumer.progress.ExpiredOffsets;
import io.pomelo.broker.consumer.progress.ProgressStepService;
import io.pomelo.broker.consumer.progress.SubscriptionEditor;
import io.pomelo.broker.consumer.state.ExpiryDelays;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.QueueReservations;
import io.pomelo.broker.consumer.state.SubscriptionSummary;
import io.pomelo.broker.consumer.subscription.SubscriptionHorizon;
import io.pomelo.broker.consumer.subscription.SubscriptionService;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueListener;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.GroupDelivery;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.security.Principal;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Connects consumer groups, delivery streams and fetches to the broker's events. */
public final class ConsumerService implements BrokerComponent, QueueListener {
  private final GroupState groups;
  private final ExpiredOffsets expiredOffsets;
  private final DeadLetterBacklog deadLetters;
  private final BrokerComponent reservations;
  private final ProgressStepService progressSteps;
  private final GroupCoordinator coordinator;
  private final SubscriptionService subscriptions;
  private final SelfAssignmentService selfAssignments;
  private final MemberFilterTable memberFilters;
  private final ReadScheduler readScheduler;
  private final StreamService streams;
  private final FetchService fetches;

  public ConsumerService(
      BrokerContext context, Checkpoint checkpoint, QueueTable queueTable, ReplicaBacklog backlog) {
    groups = new GroupState(context, checkpoint, queueTable);
    expiredOffsets = new ExpiredOffsets(queueTable, groups::getSubscriptionVersion);
    deadLetters = new DeadLetterBacklog(context, queueTable, groups, expiredOffsets);
    subscriptions = new SubscriptionService(context, groups);
    coordinator = new GroupCoordinator(context, groups, subscriptions, expiredOffsets);

    progressSteps = new ProgressStepService(context, checkpoint, groups, coordinator.getEditor());
    reservations = QueueReservations.createComponent(context, checkpoint, groups);

    readScheduler = new ReadScheduler(context, queueTable);
    selfAssignments = new SelfAssignmentService(context, queueTable, groups, subscriptions);
    memberFilters = new MemberFilterTable(context, checkpoint, groups);
    ReplicaHealth health = new ReplicaHealth(context);
    streams = new StreamService(context, queueTable, groups, readScheduler, health, backlog);
    fetches = new FetchService(context, queueTable, groups, expiredOffsets, readScheduler, health);
    queueTable.getListeners().addListener(this);
  }

  /** See {@link GroupState#checkMembershipAccess}. */
  public boolean checkMembershipAccess(Principal principal, long membershipId) {
    return groups.checkMembershipAccess(principal, membershipId);
  }

  public SubscriptionHorizon getHorizon() {
    return subscriptions.getHorizon();
  }

  public boolean hasRecentRedelivery(int topicId) {
    return groups.getRedeliveries().containsTopic(topicId);
  }

  public ExpiryDelays getHoldMonitor() {
    return groups.getMigration().getExpiryDelays();
  }

  public GroupState getState() {
    return groups;
  }

  public SelfAssignmentService getSelfAssignments() {
    return selfAssignments;
  }

  public SubscriptionEditor getEditor() {
    return coordinator.getEditor();
  }

  /** Returns the lowest watermark among the queue's subscriptions, or -1 if it has none. */
  public long getLowestUnacknowledgedOffset(int queueId) {
    return deadLetters.isDeadLetterQueue(queueId)
        ? deadLetters.getLowestNeededOffset(queueId)
        : groups.getLowestWatermark(queueId);
  }

  /**
   * See {@link GroupState#getAcknowledgedShare}. It is 0 for dead letters, which also await a
   * resolution.
   */
  public double getAcknowledgedShare(int queueId, long startOffset) {
    return deadLetters.isDeadLetterQueue(queueId)
        ? 0
        : groups.getAcknowledgedShare(queueId, startOffset);
  }

  /** Returns the subscription that determines {@link #getLowestUnacknowledgedOffset}. */
  public Optional<SubscriptionSummary> findSlowestSubscription(int queueId) {
    return deadLetters.isDeadLetterQueue(queueId)
        ? Optional.of(deadLetters.getSlowestSubscription(queueId))
        : groups.findSlowestSubscription(queueId);
  }

  /** See {@link DeadLetterBacklog#countUnresolved()}. */
  public CompletableFuture<Map<String, Long>> countUnresolvedDeadLetters() {
    return expiredOffsets.runQuery(deadLetters::countUnresolved);
  }

  /**
   * Returns the progress for one message in each subscription that {@code principal} may see, up to
   * a limit and starting with that of {@code firstGroup}.
   */
  public List<GroupDelivery> listDeliveries(
      int queueId, long offset, long position, Principal principal, String firstGroup) {
    return coordinator.listDeliveries(queueId, offset, position, principal, firstGroup);
  }

  /** Returns a page of all subscriptions, as LIST_SUBSCRIPTIONS does. */
  public CompletableFuture<Page<SubscriptionStatus>> listSubscriptions(Cursor cursor) {
    return expiredOffsets.runQuery(() -> coordinator.listSubscriptions(cursor));
  }

  @Override
  public void collectHealthIssues(List<HealthIssue> issues) {
    subscriptions.collectHealthIssues(issues);
  }

  @Override
  public void collectMetrics(List<MetricSample> samples) {
    long deliveredCount = streams.getCopiedRecordCount() + readScheduler.getWrittenRecordCount();
    samples.add(MetricSample.ofCount(Metric.DELIVERED_MESSAGES_TOTAL, deliveredCount));
  }

  /**
   * Returns a replicated number that increases whenever a subscription is created, deleted or moved
   * back.
   */
  public long getSubscriptionVersion() {
    return groups.getSubscriptionVersion();
  }

  /** See {@link GroupState#listChangedTopicIds}. */
  public List<Integer> listChangedTopicIds(long subscriptionVersion) {
    return groups.listChangedTopicIds(subscriptionVersion);
  }

  @Override
  public void onFormatVersionRaised(int formatVersion) {
    groups.onFormatVersionRaised(formatVersion);
  }

  @Override
  public boolean readsPublishedRecord(int queueId) {
    return streams.hasRoute(queueId);
  }

  @Override
  public long prefetchQueues(int[] queueIds, int count) {
    return streams.prefetchQueues(queueIds, count);
  }

  @Override
  public void onMessagePublished(
      int queueId, long offset, long position, int size, int checksum, int tagHash) {
    streams.onMessagePublished(queueId, offset, position, size, checksum, tagHash);
  }

  @Override
  public void onTopicDeleted(TopicMetadata topic) {
    groups.deleteTopic(topic.topicId());
    expiredOffsets.removeDeletedQueues();
    streams.onTopicDeleted(topic);
  }

  @Override
  public void onLayoutChanged(TopicMetadata topic) {
    groups.changeLayout(topic);
    subscriptions.onLayoutChanged();
    expiredOffsets.removeDeletedQueues();
  }

  @Override
  public void poll() {
    subscriptions.poll();
    coordinator.poll();
    selfAssignments.poll();
    deadLetters.poll();
    memberFilters.poll();
    // Waiting reads go first, or cached records could keep their connection unwritable forever.
    readScheduler.poll();
    streams.poll();
    readScheduler.poll();
  }

  /** Returns whether queues are about to pass from a silent member to another. */
  public boolean isLeaseEnding() {
    return coordinator.isLeaseEnding();
  }

  @Override
  public void onLeadershipGained() {
    coordinator.onLeadershipGained();
    subscriptions.onLeadershipGained();
    memberFilters.onLeadershipGained();
  }

  @Override
  public void onLeadershipLost() {
    coordinator.onLeadershipLost();
    subscriptions.onLeadershipLost();
    selfAssignments.onLeadershipLost();
    memberFilters.onLeadershipLost();
  }

  @Override
  public void onConnectionClosed(ClientConnection connection) {
    coordinator.onConnectionClosed(connection);
    streams.onConnectionClosed(connection);
    fetches.onConnectionClosed(connection);
    readScheduler.onConnectionClosed(connection);
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    memberFilters.captureCheckpoint(builder);
    groups.captureCheckpoint(builder);
    reservations.captureCheckpoint(builder);
    progressSteps.captureCheckpoint(builder);
  }

  @Override
  public void close() {
    streams.closeStreams("the replica is stopping or installing a snapshot");
  }
}
