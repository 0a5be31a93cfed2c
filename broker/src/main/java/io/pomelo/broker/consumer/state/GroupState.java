package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.AssignmentSuspensions.Suspension;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.ShardFreeze;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.BeginLeaveRequest;
import io.pomelo.protocol.consumer.CommitProgressRequest;
import io.pomelo.protocol.consumer.CommitProgressResponse;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.SubscriptionHistory.Start;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The transitions of the replicated consumer group state, and the queries that other packages need.
 */
public final class GroupState {

  private final int brokerGroupId;
  private final ReplicatedLog log;
  private final SubscriptionRegistry registry;
  private final AssignmentSuspensions suspensions;
  private final RecentRedeliveries redeliveries;
  private final QueueTable queueTable;
  private final QueueIndexStore indexStore;
  private final GroupDirectory directory;
  private final JoinValidator joinValidator;
  private final QueueAssigner assigner;
  private final KeyLeaseEditor keyLeases;
  private final ShardFreeze freeze;
  private final PendingStarts starts;
  private final SubscriptionReconciler reconciler;
  private final List<AssignmentListener> listeners = new ArrayList<>();
  private @Nullable MigrationRules migration;

  public GroupState(BrokerContext context, Checkpoint checkpoint, QueueTable queueTable) {
    brokerGroupId = context.groupId();
    log = context.log();
    registry = new SubscriptionRegistry(context, checkpoint);

    suspensions = new AssignmentSuspensions(checkpoint);
    redeliveries = new RecentRedeliveries(context.clock());
    this.queueTable = queueTable;
    indexStore = queueTable.getIndexStore();
    directory = GroupCheckpoint.restoreDirectory(checkpoint, queueTable, brokerGroupId);
    joinValidator = new JoinValidator(directory, queueTable, brokerGroupId);
    freeze = context.dispatcher().getFreeze();
    starts = new PendingStarts(context, checkpoint, this);
    assigner =
        new QueueAssigner(
            subscription ->
                registry.getProvisionalIds().contains(subscription.getId())
                    || starts.findStart(subscription.getId()) != null
                    || suspensions.isSuspended(subscription.getId()),
            freeze,
            log::getFormatVersion,
            (subscription, queueId) ->
                directory.getDrainingQueueIds().contains(queueId)
                    || getMigration().excludesOldMembers(subscription, queueId));
    keyLeases = new KeyLeaseEditor(brokerGroupId, this, directory, assigner);
    reconciler = new SubscriptionReconciler(context, this);
  }

  /** Returns the message that accompanies {@link ErrorCode#UNKNOWN_MEMBER}. */
  public static String describeUnknownMember(long membershipId) {
    return "membership " + membershipId + " does not exist: the consumer left or its lease expired";
  }

  /** Call this before the first command is applied. */
  public void setMigration(MigrationRules migration) {
    this.migration = migration;
  }

  public MigrationRules getMigration() {
    return Objects.requireNonNull(migration);
  }

  public void addListener(AssignmentListener listener) {
    listeners.add(listener);
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    List<Subscription> extendedSubscriptions = GroupCheckpoint.captureDirectory(directory, builder);
    if (getFormatVersion() >= FormatVersion.V4) {
      GroupCheckpoint.captureKeyLeases(directory, extendedSubscriptions, builder);
      starts.captureCheckpoint(builder);
    }
    if (registry.isEnabled()) {
      registry.captureCheckpoint(builder);
      suspensions.captureCheckpoint(builder);
      GroupCheckpoint.captureTopicVersions(directory, builder);
      GroupCheckpoint.captureLeavingMembers(directory, builder);
      GroupCheckpoint.captureConfirmations(extendedSubscriptions, builder);
    }
  }

  public void onFormatVersionRaised(int formatVersion) {
    if (formatVersion == FormatVersion.V3) {
      // Earlier versions let a join with an old layout create these, and no deletion reached them.
      List.copyOf(directory.listTopicsFrom(0)).forEach(this::removeTopicWithoutQueues);
    }
    if (formatVersion != FormatVersion.V2) {
      return;
    }
    // A replica that has restarted lacks the earlier versions.
    directory.getVersionsByTopicId().clear();
    directory
        .listSubscriptions()
        .forEach(subscription -> registry.recordExistence(subscription.getId()));
  }

  /** Returns the topics whose subscriptions have changed since {@code subscriptionVersion}. */
  public List<Integer> listChangedTopicIds(long subscriptionVersion) {
    return directory.getVersionsByTopicId().entrySet().stream()
        .filter(entry -> entry.getValue() > subscriptionVersion)
        .map(Map.Entry::getKey)
        .toList();
  }

  public long getSubscriptionVersion() {
    return directory.getSubscriptionVersion();
  }

  /** Returns the lowest watermark of the queue, or {@link QueueDescription#NO_SUBSCRIPTION}. */
  public long getLowestWatermark(int queueId) {
    TopicQueues topic = directory.findTopicOfQueue(queueId);
    if (topic == null) {
      return QueueDescription.NO_SUBSCRIPTION;
    }
    long lowest = Long.MAX_VALUE;
    for (Subscription subscription : topic.getSubscriptions()) {
      lowest =
          Math.min(lowest, subscription.getProgress().getWatermark(directory.getSlot(queueId)));
    }
    return lowest;
  }

  /** Returns the subscription with the lowest watermark in the queue. */
  public Optional<SubscriptionSummary> findSlowestSubscription(int queueId) {
    TopicQueues topic = directory.findTopicOfQueue(queueId);
    if (topic == null) {
      return Optional.empty();
    }
    int slot = directory.getSlot(queueId);
    return topic.getSubscriptions().stream()
        .min(
            Comparator.comparingLong(subscription -> subscription.getProgress().getWatermark(slot)))
        .map(
            subscription ->
                new SubscriptionSummary(
                    subscription.getGroup().getName(), !subscription.getMembers().isEmpty()));
  }

  /**
   * Returns the lowest share of the queue's offsets from {@code startOffset} that a subscription
   * has acknowledged.
   */
  public double getAcknowledgedShare(int queueId, long startOffset) {
    TopicQueues topic = directory.findTopicOfQueue(queueId);
    long endOffset = indexStore.getEndOffset(queueId);
    if (topic == null || startOffset >= endOffset) {
      return 0;
    }
    long unacknowledgedCount =
        topic.getSubscriptions().stream()
            .mapToLong(
                subscription ->
                    subscription
                        .getProgress()
                        .countUnacknowledged(directory.getSlot(queueId), startOffset, endOffset))
            .max()
            .orElse(endOffset - startOffset);
    return 1 - (double) unacknowledgedCount / (double) (endOffset - startOffset);
  }

  /** Returns one group's watermark, or {@link QueueDescription#NO_SUBSCRIPTION}. */
  public long getWatermark(String consumerGroup, int queueId) {
    QueueProgress progress = findProgress(consumerGroup, queueId);
    return progress == null ? QueueDescription.NO_SUBSCRIPTION : progress.watermark();
  }

  /** Returns one group's committed progress, or null if it has no subscription. */
  public @Nullable QueueProgress findProgress(String consumerGroup, int queueId) {
    ConsumerGroup group = directory.findGroup(consumerGroup);
    Subscription subscription = group == null ? null : directory.findSubscription(group, queueId);
    return subscription == null
        ? null
        : subscription.getProgress().getProgress(directory.getSlot(queueId));
  }

  /** Returns whether the membership is gone for good, as opposed to current or not yet applied. */
  public boolean hasMembershipEnded(long membershipId) {
    return membershipId <= directory.getLastMembershipId()
        && directory.findMember(membershipId) == null;
  }

  /**
   * Throws PERMISSION_DENIED unless {@code principal} could have made the membership's join.
   * Returns false if this replica has not applied that join yet.
   */
  public boolean checkMembershipAccess(Principal principal, long membershipId) {
    Member member = directory.findMember(membershipId);
    if (member == null) {
      return hasMembershipEnded(membershipId);
    }
    principal.checkPermission(Privilege.CONSUMER_GROUP, member.getGroup().getName());
    for (Subscription subscription : member.getSubscriptions()) {
      TopicMetadata topic = queueTable.findTopicById(subscription.getQueues().getTopicId());
      if (topic != null) {
        principal.checkPermission(Privilege.CONSUME, topic.name());
      }
    }
    return true;
  }

  /** Returns the consumer group of a current membership. */
  public Optional<String> findGroupName(long membershipId) {
    return Optional.ofNullable(directory.findMember(membershipId))
        .map(member -> member.getGroup().getName());
  }

  /** Returns whether this replica has applied the command that issued {@code epoch}. */
  public boolean isEpochApplied(long membershipId, int epoch) {
    Member member = directory.findMember(membershipId);
    return member == null ? hasMembershipEnded(membershipId) : epoch <= member.getVersion();
  }

  /**
   * Returns the tag filter of an assignment, or null unless the member owns the queue at {@code
   * epoch}.
   */
  public @Nullable TagFilter findAssignmentFilter(long membershipId, int queueId, int epoch) {
    Member member = directory.findMember(membershipId);
    Subscription subscription =
        member == null ? null : findAssignedSubscription(member, queueId, epoch);
    return subscription == null ? null : subscription.getTagFilter();
  }

  public void deleteTopic(int topicId) {
    directory.getVersionsByTopicId().remove(topicId);
    registry.removeTopic(topicId);
    starts.removeTopic(topicId);
    reconciler.onTopicDeleted(topicId);
    for (Subscription subscription : directory.removeTopic(topicId)) {
      for (int slot = 0; slot < subscription.getQueues().getSlotCount(); slot++) {
        endAssignment(subscription, slot);
      }
      for (Member member : subscription.getMembers()) {
        member.getDeletedTopicIds().add(topicId);
        assigner.markChanged(member);
      }
    }
    publishChanges();
  }

  /** Adds the topic's new queues to its subscriptions, and drops the removed ones. */
  public void changeLayout(TopicMetadata metadata) {
    reconciler.onLayoutChanged(metadata.topicId());
    TopicQueues topic = directory.findTopic(metadata.topicId());
    if (topic == null) {
      return;
    }
    List<Subscription> subscriptions = List.copyOf(topic.getSubscriptions());
    if (topic.hasSameQueues(metadata)
        || (getFormatVersion() >= FormatVersion.V5 && topic.tryRegroupQueues(metadata))) {
      // Other groups' changes alter the quotas, but a rebalance for each would keep revoking
      // queues.
      topic.updateQuotaOffsets(metadata);
      return;
    }
    SplitCopier split = new SplitCopier(this, topic, metadata);
    int[] removedSlots = topic.listRemovedSlots(metadata, getFormatVersion());
    for (int slot : removedSlots) {
      subscriptions.forEach(subscription -> endAssignment(subscription, slot));
      if (queueTable.getMemory().hasBudget()) {
        subscriptions.forEach(
            subscription -> subscription.getSelfAssignment().removeQueue(topic.getQueueId(slot)));
      }
    }
    int keptSlotCount = topic.getSlotCount() - removedSlots.length;
    directory.changeQueues(topic, metadata, removedSlots);
    boolean hasOnlyLostQueues = removedSlots.length > 0 && topic.getSlotCount() == keptSlotCount;
    split.copyToChildren();
    for (Subscription subscription : subscriptions) {
      keyLeases.removeUnusedLeases(subscription);
      // Every member must learn the new layout, which may include groups that it has not joined.
      subscription.getMembers().forEach(assigner::markChanged);
      if (!(hasOnlyLostQueues && assigner.isNearlyBalanced(subscription))) {
        assigner.rebalanceQueues(subscription);
      }
    }
    removeTopicWithoutQueues(topic);
    publishChanges();
  }

  private void removeTopicWithoutQueues(TopicQueues topic) {
    if (topic.getSlotCount() == 0) {
      directory.removeTopic(topic.getTopicId());
      registry.removeTopic(topic.getTopicId());
      starts.removeTopic(topic.getTopicId());
    }
  }

  /**
   * Returns whether no subscription may be created, because the topic has no queue in this group.
   */
  private boolean lacksLocalQueues(int topicId) {
    TopicMetadata topic = queueTable.findTopicById(topicId);
    return getFormatVersion() >= FormatVersion.V3
        && topic != null
        && topic.listRanges(brokerGroupId).isEmpty();
  }

  /** Returns the name of a topic that has a subscription. */
  public String getTopicName(int topicId) {
    return Objects.requireNonNull(queueTable.findTopicById(topicId)).name();
  }

  public int getFormatVersion() {
    return log.getFormatVersion();
  }

  /**
   * Throws UNSUPPORTED_REQUEST for a request of {@code type} unless the group has {@code
   * formatVersion}.
   */
  public void checkFormatVersion(FrameType type, int formatVersion) {
    if (getFormatVersion() < formatVersion) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_REQUEST, type + " needs format version " + formatVersion);
    }
  }

  public Set<Suspension> getSuspensions() {
    return suspensions.getSuspensions();
  }

  /** Grants and revokes queues, after the rules of {@link #getMigration} have changed for some. */
  public void rebalanceQueues(Subscription subscription) {
    assigner.rebalanceQueues(subscription);
    publishChanges();
  }

  /** Begins or ends a suspension. Repeating either has no effect. */
  public void setSuspended(Suspension suspension, boolean isSuspended) {
    boolean isChange =
        isSuspended ? getSuspensions().add(suspension) : getSuspensions().remove(suspension);
    Subscription subscription = directory.findSubscription(suspension.subscription());
    if (!isChange || subscription == null) {
      return;
    }
    if (isSuspended) {
      assigner.revokeAllQueues(subscription);
    } else {
      // Any predecessor may have been moved back, also in another broker group.
      subscription.getProgress().clearCompletedHandovers();
      assigner.rebalanceQueues(subscription);
    }
    publishChanges();
  }

  public long getMetadataVersion() {
    return queueTable.getMetadata().getVersion();
  }

  /** Returns the names of the consumer groups that subscribe to a topic. */
  public List<String> listSubscribers(int topicId) {
    TopicQueues topic = directory.findTopic(topicId);
    return topic == null
        ? List.of()
        : topic.getSubscriptions().stream()
            .map(subscription -> subscription.getGroup().getName())
            .toList();
  }

  public @Nullable Member findMember(long membershipId) {
    return directory.findMember(membershipId);
  }

  public Collection<Member> getMembers() {
    return directory.getMembers();
  }

  public KeyLeaseEditor getKeyLeases() {
    return keyLeases;
  }

  QueueAssigner getAssigner() {
    return assigner;
  }

  /** Call this when a command changes what a move exports of a queue; see {@link ShardFreeze}. */
  public void recordChange(Subscription subscription, int slot) {
    freeze.recordChange(subscription.getQueues().getQueueId(slot));
  }

  private void recordChange(Subscription subscription) {
    for (int slot = 0;
        freeze.isFrozen() && slot < subscription.getQueues().getSlotCount();
        slot++) {
      recordChange(subscription, slot);
    }
  }

  public int getBrokerGroupId() {
    return brokerGroupId;
  }

  public GroupDirectory getDirectory() {
    return directory;
  }

  public SubscriptionRegistry getRegistry() {
    return registry;
  }

  public SubscriptionReconciler getReconciler() {
    return reconciler;
  }

  public PendingStarts getStarts() {
    return starts;
  }

  public RecentRedeliveries getRedeliveries() {
    return redeliveries;
  }

  public QueueTable getQueueTable() {
    return queueTable;
  }

  public QueueIndexStore getIndexStore() {
    return indexStore;
  }

  /**
   * Like {@link #addSubscription(SubscriptionId, Start)}, for a consumer that chooses its offsets.
   */
  public Subscription addSubscription(SubscriptionId id) {
    return addSubscription(id, Start.CHOSEN_BY_CLIENT);
  }

  /**
   * Creates a subscription at offset 0 without members, or throws as {@link #checkCreation} does.
   * Once the metadata has the subscriptions, it always throws.
   */
  public Subscription addSubscription(SubscriptionId id, Start start) {
    checkCreation(id);
    if (lacksLocalQueues(id.topicId())) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the topic with id %d has no queue in broker group %d"
              .formatted(id.topicId(), brokerGroupId));
    }
    checkLocalCreation(id);
    registry.recordCreation(id, start);
    return createSubscription(id, StartPosition.EARLIEST);
  }

  /**
   * Removes a subscription that has no members, if it exists. The caller records that in the
   * registry.
   */
  public void removeSubscription(SubscriptionId id) {
    Subscription subscription = directory.findSubscription(id);
    if (subscription != null) {
      recordChange(subscription);
      directory.removeSubscription(subscription);
      registry.getProvisionalIds().remove(id);
      starts.removeSubscription(id);
      directory.incrementSubscriptionVersion(id.topicId());
    }
  }

  /** Makes the start of an existing subscription final, and assigns its queues if they waited. */
  public void confirmStart(SubscriptionId id) {
    registry.recordReset(id);
    if (registry.getProvisionalIds().remove(id)) {
      assigner.rebalanceQueues(Objects.requireNonNull(directory.findSubscription(id)));
      publishChanges();
    }
  }

  /** Throws what would refuse a join that creates the subscription. */
  public void checkCreation(SubscriptionId id) {
    checkJoin(
        new JoinGroupRequest(
            id.consumerGroup(),
            0,
            0,
            StartPosition.EARLIEST,
            List.of(new TopicSubscription(id.topicId(), List.of()))));
  }

  /**
   * Grants the owned ones among {@code slots} to their owners again. A revocation stays in force.
   */
  public void renewAssignments(Subscription subscription, Collection<Integer> slots) {
    OwnershipTable ownership = subscription.getOwnership();
    for (int slot : slots) {
      recordChange(subscription, slot);
      keyLeases.voidCommits(subscription, slot);
      Member owner = ownership.findOwner(slot);
      if (owner != null) {
        boolean isRevoked = ownership.isRevoked(slot);
        endAssignment(subscription, slot);
        assigner.markChanged(owner);
        ownership.assignQueue(slot, owner, owner.getVersion());
        if (isRevoked) {
          ownership.revokeQueue(slot);
        }
      }
    }
    publishChanges();
  }

  /** Throws a {@link PomeloException} if {@code request} must not be applied. */
  public void checkJoin(JoinGroupRequest request) {
    joinValidator.checkJoin(request);
  }

  /** Throws METADATA_STALE if {@code request} would create what only the metadata may. */
  public void checkSubscribed(JoinGroupRequest request) {
    for (TopicSubscription topic : request.topics()) {
      SubscriptionId id = new SubscriptionId(request.consumerGroup(), topic.topicId());
      if (directory.findSubscription(id) == null && !lacksLocalQueues(id.topicId())) {
        checkLocalCreation(id);
      }
    }
  }

  private void checkLocalCreation(SubscriptionId id) {
    if (reconciler.getTable().isEnabled()) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "broker group %d has no subscription of consumer group '%s' to the topic with id %d"
              .formatted(brokerGroupId, id.consumerGroup(), id.topicId()));
    }
  }

  public void checkGeneration(JoinGroupRequest request) {
    joinValidator.checkGeneration(request);
  }

  /** Applies a join that has passed {@link #checkJoin}. */
  public Member joinGroup(JoinGroupRequest request) {
    ConsumerGroup group = directory.getOrAddGroup(request.consumerGroup());
    Member member = group.findMember(request.memberId());
    if (member == null) {
      member = new Member(directory.getLastMembershipId() + 1, request.memberId(), group, 0);
      directory.addMember(member);
      assigner.markChanged(member);
    }
    for (TopicSubscription topic : request.topics()) {
      if (lacksLocalQueues(topic.topicId())) {
        // The member's layout is old. The response's metadata version makes it load the new one.
        continue;
      }
      SubscriptionId id = new SubscriptionId(group.getName(), topic.topicId());
      Subscription subscription = group.findSubscription(topic.topicId());
      if (subscription == null) {
        subscription = createSubscription(id, request.startPosition());
        registry.recordCreation(
            id, request.startPosition() == StartPosition.LATEST ? Start.LATEST : Start.EARLIEST);
        getMigration().onStarted(subscription);
      } else if (subscription.getMembers().isEmpty()) {
        registry.recordUse(id);
        if (subscription.getConditionHash() != topic.conditionHash()) {
          registry.recordConditionChange(id);
        }
      }
      if (subscription.addMember(member)) {
        subscription.setFilters(TagFilter.of(topic.tags()), topic.conditionHash());
        assigner.rebalanceQueues(subscription);
      }
    }
    publishChanges();
    return member;
  }

  /**
   * Ends a membership, unless it has already ended, and assigns its queues to the other members.
   */
  public void removeMember(long membershipId) {
    Member member = directory.findMember(membershipId);
    if (member == null) {
      return;
    }
    directory.removeMember(member);
    listeners.forEach(listener -> listener.onMembershipEnded(membershipId));
    Stream.concat(member.getSubscriptions().stream(), keyLeases.endLeases(member).stream())
        .distinct()
        .forEach(assigner::rebalanceQueues);
    publishChanges();
  }

  /** Applies a {@link BeginLeaveRequest}, unless the membership has ended. */
  public void beginLeave(BeginLeaveRequest request) {
    Member member = directory.findMember(request.membershipId());
    if (member == null) {
      return;
    }
    member.markLeaving();
    Set<Integer> retainedQueueIds = new HashSet<>(request.retainedQueueIds());
    for (Subscription subscription : member.getSubscriptions()) {
      TopicQueues queues = subscription.getQueues();
      for (int slot = 0; slot < queues.getSlotCount(); slot++) {
        if (subscription.getOwnership().isOwnedBy(slot, member)
            && !retainedQueueIds.contains(queues.getQueueId(slot))) {
          endAssignment(subscription, slot);
        }
      }
      assigner.rebalanceQueues(subscription);
    }
    publishChanges();
  }

  /** Applies an encoded, well-formed {@link CommitProgressRequest}. */
  public CommitProgressResponse commitProgress(Member member, ByteBuf request) {
    List<Integer> rejectedQueueIds = new IntArrayList();
    // Merging takes time in proportion to the stored ranges, so a request may not repeat a queue.
    BitSet mergedRows = new BitSet();
    Set<Subscription> subscriptionsWithReleases = new LinkedHashSet<>();
    CommitProgressRequest.readCommits(
        request,
        (queueId, epoch, watermark, ranges, release) -> {
          Subscription subscription = findAssignedSubscription(member, queueId, epoch);
          if (subscription == null && !mergedRows.get(QueueIds.getRow(queueId))) {
            Subscription leased = directory.findSubscription(member.getGroup(), queueId);
            if (leased != null
                && keyLeases.commitUnderLease(
                    member,
                    leased,
                    queueId,
                    epoch,
                    new QueueProgress(watermark, ranges),
                    release)) {
              mergedRows.set(QueueIds.getRow(queueId));
              subscriptionsWithReleases.add(leased);
              return;
            }
          }
          long endOffset = ranges.isEmpty() ? watermark : ranges.getLast().endOffset();
          if (subscription == null
              || endOffset > indexStore.getEndOffset(queueId)
              || mergedRows.get(QueueIds.getRow(queueId))) {
            rejectedQueueIds.add(queueId);
            return;
          }
          int slot = directory.getSlot(queueId);
          subscription.mergeProgress(slot, watermark, ranges, getFormatVersion());
          mergedRows.set(QueueIds.getRow(queueId));
          if (release && subscription.getOwnership().isRevoked(slot)) {
            endAssignment(subscription, slot);
            subscriptionsWithReleases.add(subscription);
          }
        });
    subscriptionsWithReleases.forEach(assigner::rebalanceQueues);
    publishChanges();
    return new CommitProgressResponse(rejectedQueueIds);
  }

  /** The caller has checked the limits, and records the creation in the registry. */
  public Subscription createSubscription(SubscriptionId id, StartPosition startPosition) {
    int topicId = id.topicId();
    ConsumerGroup group = directory.getOrAddGroup(id.consumerGroup());
    TopicQueues queues = directory.getOrAddTopic(topicId);
    // EARLIEST is offset 0, because start offsets differ between replicas. Delivery skips to them.
    long[] watermarks = new long[queues.getSlotCount()];
    if (startPosition == StartPosition.LATEST) {
      Arrays.setAll(watermarks, slot -> indexStore.getEndOffset(queues.getQueueId(slot)));
    }
    Subscription subscription =
        new Subscription(
            group, queues, new ProgressTable(watermarks), new OwnershipTable(watermarks.length));
    recordChange(subscription);
    directory.addSubscription(subscription);
    directory.incrementSubscriptionVersion(topicId);
    return subscription;
  }

  public @Nullable Subscription findAssignedSubscription(Member member, int queueId, int epoch) {
    Subscription subscription = directory.findSubscription(member.getGroup(), queueId);
    if (subscription == null) {
      return null;
    }
    int slot = directory.getSlot(queueId);
    OwnershipTable ownership = subscription.getOwnership();
    return ownership.isOwnedBy(slot, member) && ownership.getEpoch(slot) == epoch
        ? subscription
        : null;
  }

  void endAssignment(Subscription subscription, int slot) {
    Member owner = subscription.getOwnership().findOwner(slot);
    if (owner != null) {
      subscription.getOwnership().releaseQueue(slot);
      int queueId = subscription.getQueues().getQueueId(slot);
      listeners.forEach(listener -> listener.onAssignmentEnded(owner.getMembershipId(), queueId));
    }
  }

  void publishChanges() {
    for (Member member : assigner.takeChangedMembers()) {
      listeners.forEach(listener -> listener.onAssignmentChanged(member.getMembershipId()));
    }
  }
}
