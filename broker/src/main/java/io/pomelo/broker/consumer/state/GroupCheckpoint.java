package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.consumer.state.SelfAssignment.SplitFence;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint section of a {@link GroupDirectory}. The replica thread only copies watermarks;
 * the per-queue encoding runs on the background executor. It visits each subscription once, because
 * tens of thousands of them exceed the processor's caches; see journal/checkpoint-capture.md.
 */
final class GroupCheckpoint {
  private static final String SECTION_NAME = "consumer-groups";
  private static final String VERSIONS_SECTION_NAME = "subscription-versions";
  private static final String LEAVING_SECTION_NAME = "leaving-members";
  private static final String CONFIRMATIONS_SECTION_NAME = "reset-confirmations";
  private static final String KEY_LEASES_SECTION_NAME = "key-leases";
  private static final String CHANGES_SECTION_NAME = "progress-changes";
  private static final String SEEKS_SECTION_NAME = "recent-seeks";
  private static final int FORMAT_VERSION = 1;

  private static final Encodable EMPTY_SELF_ASSIGNMENT =
      target -> new SelfAssignment().encode(target);

  private GroupCheckpoint() {}

  /** Returns the subscriptions that may have state for the other sections. */
  static List<Subscription> captureDirectory(GroupDirectory directory, CheckpointBuilder builder) {
    long lastMembershipId = directory.getLastMembershipId();
    long subscriptionVersion = directory.getSubscriptionVersion();
    long lastLockPosition = directory.getLastLockPosition();
    long expiredLockPosition = directory.getExpiredLockPosition();
    List<Encodable> members =
        directory.getMembers().stream().map(GroupCheckpoint::copyMember).toList();
    List<Encodable> subscriptions = new ArrayList<>(directory.getSubscriptionCount());
    List<Subscription> extendedSubscriptions = new ArrayList<>();
    for (Subscription subscription : directory.listSubscriptions()) {
      SelfAssignment selfAssignment = subscription.getSelfAssignment();
      boolean isEmpty = selfAssignment.isEmpty();
      subscriptions.add(
          copySubscription(
              subscription, isEmpty ? EMPTY_SELF_ASSIGNMENT : new SelfAssignment(selfAssignment)));
      if (!isEmpty || subscription.hasKeyLeases() || subscription.wasLastMemberUpToDate()) {
        extendedSubscriptions.add(subscription);
      }
    }
    builder.addSection(
        SECTION_NAME,
        _ -> {
          ByteBuf section = Unpooled.buffer();
          section
              .writeByte(FORMAT_VERSION)
              .writeLong(lastMembershipId)
              .writeLong(subscriptionVersion);
          Wire.writeList(section, members);
          Wire.writeList(section, subscriptions);
          return section.writeLong(lastLockPosition).writeLong(expiredLockPosition);
        });
    return extendedSubscriptions;
  }

  static void captureTopicVersions(GroupDirectory directory, CheckpointBuilder builder) {
    Map<Integer, Long> versions = new TreeMap<>(directory.getVersionsByTopicId());
    builder.addSnapshotSection(
        VERSIONS_SECTION_NAME,
        target ->
            Wire.writeList(
                target,
                versions.entrySet(),
                (buffer, entry) -> buffer.writeInt(entry.getKey()).writeLong(entry.getValue())));
  }

  static void captureLeavingMembers(GroupDirectory directory, CheckpointBuilder builder) {
    List<Long> membershipIds =
        directory.getMembers().stream()
            .filter(Member::isLeaving)
            .map(Member::getMembershipId)
            .toList();
    if (!membershipIds.isEmpty()) {
      builder.addSnapshotSection(
          LEAVING_SECTION_NAME,
          target -> Wire.writeList(target, membershipIds, Wire::writeVarLong));
    }
  }

  static void captureConfirmations(List<Subscription> subscriptions, CheckpointBuilder builder) {
    captureQueueStates(
        subscriptions,
        builder,
        CONFIRMATIONS_SECTION_NAME,
        SelfAssignment::getConfirmationsByQueueId);
    captureQueueStates(
        subscriptions, builder, CHANGES_SECTION_NAME, SelfAssignment::getChangesByQueueId);
    captureQueueStates(
        subscriptions, builder, SEEKS_SECTION_NAME, SelfAssignment::getSeeksByQueueId);
  }

  /** Adds no section if there is no state. The states must be immutable. */
  private static void captureQueueStates(
      List<Subscription> subscriptions,
      CheckpointBuilder builder,
      String sectionName,
      Function<SelfAssignment, Map<Integer, ? extends Encodable>> statesGetter) {
    List<Encodable> entries = new ArrayList<>();
    for (Subscription subscription : subscriptions) {
      SubscriptionId id = subscription.getId();
      statesGetter
          .apply(subscription.getSelfAssignment())
          .forEach(
              (queueId, state) ->
                  entries.add(
                      target -> {
                        id.encode(target);
                        state.encode(target.writeInt(queueId));
                      }));
    }
    if (!entries.isEmpty()) {
      builder.addSnapshotSection(sectionName, target -> Wire.writeList(target, entries));
    }
  }

  /** {@code stateReader} reads a queue id and its state. */
  private static void restoreQueueStates(
      @Nullable ByteBuf section,
      GroupDirectory directory,
      BiConsumer<SelfAssignment, ByteBuf> stateReader) {
    if (section != null) {
      for (int remaining = Wire.readCount(section); remaining > 0; remaining--) {
        Subscription subscription = directory.findSubscription(SubscriptionId.decode(section));
        stateReader.accept(Objects.requireNonNull(subscription).getSelfAssignment(), section);
      }
    }
  }

  static void captureKeyLeases(
      GroupDirectory directory,
      List<Subscription> extendedSubscriptions,
      CheckpointBuilder builder) {
    List<Long> membershipIds =
        directory.getMembers().stream()
            .filter(Member::obeysKeyLeases)
            .map(Member::getMembershipId)
            .toList();
    List<Integer> drainingQueueIds = List.copyOf(directory.getDrainingQueueIds());
    List<Encodable> subscriptions =
        extendedSubscriptions.stream()
            .filter(
                subscription ->
                    subscription.hasKeyLeases()
                        || !subscription.getSelfAssignment().getFencesByQueueId().isEmpty())
            .map(GroupCheckpoint::copyKeyLeases)
            .toList();
    List<SubscriptionId> upToDateIds =
        extendedSubscriptions.stream()
            .filter(Subscription::wasLastMemberUpToDate)
            .map(Subscription::getId)
            .toList();
    builder.addSnapshotSection(
        KEY_LEASES_SECTION_NAME,
        target -> {
          Wire.writeList(target, membershipIds, Wire::writeVarLong);
          Wire.writeList(target, drainingQueueIds, Wire::writeVarInt);
          Wire.writeList(target, subscriptions);
          Wire.writeList(target, upToDateIds);
        });
  }

  private static Encodable copyKeyLeases(Subscription subscription) {
    SubscriptionId id = subscription.getId();
    List<KeyLease> leases = subscription.listKeyLeases();
    Map<Integer, SplitFence> fences =
        new TreeMap<>(subscription.getSelfAssignment().getFencesByQueueId());
    return target -> {
      id.encode(target);
      Wire.writeList(target, leases);
      Wire.writeList(
          target,
          fences.entrySet(),
          (buffer, fence) -> fence.getValue().encode(buffer.writeInt(fence.getKey())));
    };
  }

  private static void restoreKeyLeases(ByteBuf source, GroupDirectory directory) {
    for (long membershipId : Wire.readList(source, Wire::readVarLong)) {
      Objects.requireNonNull(directory.findMember(membershipId)).markObeyingKeyLeases();
    }
    directory.getDrainingQueueIds().addAll(Wire.readList(source, Wire::readVarInt));
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      Subscription subscription =
          Objects.requireNonNull(directory.findSubscription(SubscriptionId.decode(source)));
      Wire.readList(source, KeyLease::decode).forEach(subscription::putKeyLease);
      for (int fenceCount = Wire.readCount(source); fenceCount > 0; fenceCount--) {
        subscription
            .getSelfAssignment()
            .getFencesByQueueId()
            .put(source.readInt(), SplitFence.decode(source));
      }
    }
    for (SubscriptionId id : Wire.readList(source, SubscriptionId::decode)) {
      Objects.requireNonNull(directory.findSubscription(id)).markLastMemberUpToDate();
    }
  }

  /** Restores the directory; {@code queueTable} must come from the same checkpoint. */
  static GroupDirectory restoreDirectory(
      Checkpoint checkpoint, QueueTable queueTable, int brokerGroupId) {
    ByteBuf section = checkpoint.getSection(SECTION_NAME);
    if (section == null) {
      return new GroupDirectory(queueTable, brokerGroupId, 0, 0);
    }
    int version = section.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "checkpoint section '%s' has format version %d; expected %d"
              .formatted(SECTION_NAME, version, FORMAT_VERSION));
    }
    GroupDirectory directory =
        new GroupDirectory(queueTable, brokerGroupId, section.readLong(), section.readLong());
    for (int remaining = Wire.readCount(section); remaining > 0; remaining--) {
      restoreMember(section, directory);
    }
    for (int remaining = Wire.readCount(section); remaining > 0; remaining--) {
      restoreSubscription(section, directory);
    }
    directory.setLastLockPosition(section.readLong());
    directory.setExpiredLockPosition(section.readLong());
    ByteBuf versions = checkpoint.getSection(VERSIONS_SECTION_NAME);
    if (versions != null) {
      for (int remaining = Wire.readCount(versions); remaining > 0; remaining--) {
        directory.getVersionsByTopicId().put(versions.readInt(), versions.readLong());
      }
    }
    ByteBuf leavingMembers = checkpoint.getSection(LEAVING_SECTION_NAME);
    if (leavingMembers != null) {
      for (long membershipId : Wire.readList(leavingMembers, Wire::readVarLong)) {
        Objects.requireNonNull(directory.findMember(membershipId)).markLeaving();
      }
    }
    restoreQueueStates(
        checkpoint.getSection(CONFIRMATIONS_SECTION_NAME),
        directory,
        (assignment, source) ->
            assignment
                .getConfirmationsByQueueId()
                .put(source.readInt(), ResetConfirmations.decode(source)));
    restoreQueueStates(
        checkpoint.getSection(CHANGES_SECTION_NAME),
        directory,
        (assignment, source) ->
            assignment.setChange(source.readInt(), ProgressChange.decode(source)));
    restoreQueueStates(
        checkpoint.getSection(SEEKS_SECTION_NAME),
        directory,
        (assignment, source) -> assignment.setSeek(source.readInt(), RecentSeek.decode(source)));
    ByteBuf keyLeases = checkpoint.getSection(KEY_LEASES_SECTION_NAME);
    if (keyLeases != null) {
      restoreKeyLeases(keyLeases, directory);
    }
    return directory;
  }

  private static Encodable copyMember(Member member) {
    int version = member.getVersion();
    boolean isSuspended = member.isSuspended();
    List<Integer> deletedTopicIds = List.copyOf(member.getDeletedTopicIds());
    return target -> {
      target.writeLong(member.getMembershipId()).writeLong(member.getMemberId());
      Wire.writeString(target, member.getGroup().getName());
      Wire.writeVarInt(target, version);
      Wire.writeList(target, deletedTopicIds, Wire::writeVarInt);
      target.writeBoolean(isSuspended);
    };
  }

  private static void restoreMember(ByteBuf source, GroupDirectory directory) {
    Member member =
        new Member(
            source.readLong(),
            source.readLong(),
            directory.getOrAddGroup(Wire.readString(source)),
            Wire.readVarInt(source));
    member.getDeletedTopicIds().addAll(Wire.readList(source, Wire::readVarInt));
    member.setSuspended(source.readBoolean());
    directory.addMember(member);
  }

  private static Encodable copySubscription(Subscription subscription, Encodable selfAssignment) {
    Encodable progress = subscription.getProgress().createSnapshot();
    OwnershipTable ownership = subscription.getOwnership().createCopy();
    TagFilter tagFilter = subscription.getTagFilter();
    long conditionHash = subscription.getConditionHash();
    List<Member> members = subscription.getMembers();
    return target -> {
      Wire.writeString(target, subscription.getGroup().getName());
      Wire.writeVarInt(target, subscription.getQueues().getTopicId());
      progress.encode(target);
      ownership.encode(target);
      Wire.writeList(target, tagFilter.getTags(), Wire::writeString);
      Wire.writeVarLong(target, conditionHash);
      selfAssignment.encode(target);
      Wire.writeList(
          target, members.stream().map(Member::getMembershipId).toList(), Wire::writeVarLong);
    };
  }

  private static void restoreSubscription(ByteBuf source, GroupDirectory directory) {
    LongFunction<Member> membersById = id -> Objects.requireNonNull(directory.findMember(id));
    ConsumerGroup group = directory.getOrAddGroup(Wire.readString(source));
    TopicQueues queues = directory.getOrAddTopic(Wire.readVarInt(source));
    Subscription subscription =
        new Subscription(
            group,
            queues,
            ProgressTable.decode(source, queues.getSlotCount()),
            OwnershipTable.decode(source, queues.getSlotCount(), membersById));
    subscription.setFilters(
        TagFilter.of(Wire.readList(source, Wire::readString)), Wire.readVarLong(source));
    subscription.getSelfAssignment().restoreState(source);
    for (long membershipId : Wire.readList(source, Wire::readVarLong)) {
      subscription.addMember(membersById.apply(membershipId));
    }
    directory.addSubscription(subscription);
  }
}
