package io.pomelo.broker.consumer.group;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.membership.FailureReports;
import io.pomelo.broker.consumer.membership.LeaseTable;
import io.pomelo.broker.consumer.progress.ExpiredOffsets;
import io.pomelo.broker.consumer.state.ConsumerGroup;
import io.pomelo.broker.consumer.state.GroupDirectory;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.TopicQueues;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.queue.LayoutCheck;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.AddresseeState;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.BlockingMessage;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.GroupDelivery;
import io.pomelo.protocol.inspection.HandlerFailure;
import io.pomelo.protocol.inspection.ListSubscriptionsRequest;
import io.pomelo.protocol.inspection.MemberStatus;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.QueueStatus;
import io.pomelo.protocol.inspection.ReportFailuresRequest;
import io.pomelo.protocol.inspection.ReportFailuresResponse;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionPageRequest;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.inspection.TopicFailures;
import io.pomelo.protocol.inspection.VersionedQuery;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers operators' questions about subscriptions, and collects the members' blocked keys. */
final class GroupInspector {
  /**
   * A page of subscriptions ends once this many queues and members have been summed, so that it
   * delays no commit.
   */
  private static final int MAX_PAGE_COST = 1024;

  private static final int SUBSCRIPTION_COST = 16;
  private static final int MAX_PAGE_QUEUES = 1024;
  private static final int MAX_PAGE_MESSAGES = 512;

  private interface Listing {
    Page<?> readPage(Subscription subscription, int firstIndex, Principal principal);
  }

  private final GroupState state;
  private final GroupDirectory directory;
  private final QueueIndexStore indexStore;
  private final LeaseTable leases;
  private final FailureReports reports;
  private final ExpiredOffsets expiredOffsets;
  private final LayoutCheck layoutCheck;

  GroupInspector(
      int groupId,
      Dispatcher dispatcher,
      GroupState state,
      LeaseTable leases,
      FailureReports reports,
      ExpiredOffsets expiredOffsets) {
    this.expiredOffsets = expiredOffsets;
    this.state = state;
    layoutCheck = new LayoutCheck(groupId, state.getQueueTable());
    directory = state.getDirectory();
    indexStore = state.getIndexStore();
    this.leases = leases;
    this.reports = reports;
    dispatcher.registerLeaderHandler(
        FrameType.REPORT_FAILURES, ReportFailuresRequest::decode, this::handleReport);
    registerQuery(
        dispatcher,
        FrameType.LIST_SUBSCRIPTIONS,
        ListSubscriptionsRequest::decode,
        (list, _) -> listSubscriptions(list));
    registerListing(
        dispatcher,
        FrameType.LIST_QUEUE_PROGRESS,
        (subscription, firstSlot, _) -> listQueues(subscription, firstSlot));
    registerListing(dispatcher, FrameType.LIST_MEMBERS, this::listMembers);
    dispatcher.registerLeaderHandler(
        FrameType.CHECK_ADDRESSEE,
        SubscriptionId::decode,
        (request, id) -> {
          Subscription subscription = directory.findSubscription(id);
          request.sendResponse(
              subscription == null
                  ? AddresseeState.NO_SUBSCRIPTION
                  : subscription.getAddresseeState());
        });
  }

  List<GroupDelivery> listDeliveries(
      int queueId, long offset, long position, Principal principal, String firstGroup) {
    TopicQueues topic = directory.findTopicOfQueue(queueId);
    if (topic == null) {
      return List.of();
    }
    int slot = directory.getSlot(queueId);
    ConsumerGroup group = directory.findGroup(firstGroup);
    Subscription first = group == null ? null : group.findSubscription(topic.getTopicId());
    return Stream.concat(Stream.ofNullable(first), topic.getSubscriptions().stream())
        .distinct()
        .filter(subscription -> isVisible(subscription, principal))
        .limit(FoundMessage.MAX_DELIVERIES)
        .map(
            subscription -> {
              boolean isAcknowledged = subscription.getProgress().isAcknowledged(slot, offset);
              return new GroupDelivery(
                  subscription.getGroup().getName(),
                  isAcknowledged,
                  isAcknowledged ? null : findFailure(subscription, slot, position));
            })
        .toList();
  }

  private @Nullable HandlerFailure findFailure(Subscription subscription, int slot, long position) {
    return Stream.concat(
            Stream.ofNullable(subscription.getOwnership().findOwner(slot)),
            subscription.hasKeyLeases() ? subscription.getMembers().stream() : Stream.empty())
        .map(member -> reports.findFailure(member, position))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Whoever may read a dead letter may also see whether it is resolved. */
  private static boolean isVisible(Subscription subscription, Principal principal) {
    String consumerGroup = subscription.getGroup().getName();
    return principal.isPermitted(Privilege.MONITOR)
        || principal.isPermitted(Privilege.CONSUMER_GROUP, consumerGroup)
        || consumerGroup.equals(SubscriptionId.RESOLVING_GROUP);
  }

  private void registerListing(Dispatcher dispatcher, FrameType type, Listing listing) {
    registerQuery(
        dispatcher,
        type,
        SubscriptionPageRequest::decode,
        (page, principal) -> {
          Subscription subscription = directory.findSubscription(page.subscription());
          return subscription == null
              ? new Page<>(List.of(), null)
              : listing.readPage(
                  subscription, Math.clamp(page.cursor().major(), 0, Integer.MAX_VALUE), principal);
        });
  }

  private <T extends Encodable> void registerQuery(
      Dispatcher dispatcher,
      FrameType type,
      Function<ByteBuf, T> decoder,
      BiFunction<T, Principal, Page<?>> reader) {
    dispatcher.registerLeaderHandler(
        type,
        VersionedQuery.createDecoder(decoder),
        (request, body) ->
            expiredOffsets.answerRequest(
                request,
                () -> {
                  layoutCheck.checkGroup(body.metadataVersion());
                  return reader.apply(body.query(), request.connection().getPrincipal());
                }));
  }

  private void handleReport(Request request, ReportFailuresRequest report) {
    Member member = directory.findMember(report.membershipId());
    if (member == null) {
      throw new PomeloException(
          ErrorCode.UNKNOWN_MEMBER, GroupState.describeUnknownMember(report.membershipId()));
    }
    reports.replaceReport(report);
    request.sendResponse(
        new ReportFailuresResponse(
            report.topics().stream()
                .flatMap(topic -> topic.messages().stream())
                .filter(message -> isAcknowledged(member, message))
                .map(BlockingMessage::position)
                .toList()));
  }

  /**
   * The epoch keeps a deposed leader, which has missed a reset, from having a message skipped. The
   * holder of a key lease only ends its call.
   */
  private boolean isAcknowledged(Member member, BlockingMessage message) {
    Subscription subscription = directory.findSubscription(member.getGroup(), message.queueId());
    return subscription != null
        && (message.epoch() == BlockingMessage.LEASE_EPOCH
            ? state
                .getKeyLeases()
                .holdsLease(member, subscription, directory.getSlot(message.queueId()))
            : state.findAssignedSubscription(member, message.queueId(), message.epoch()) != null)
        && subscription
            .getProgress()
            .isAcknowledged(directory.getSlot(message.queueId()), message.offset());
  }

  /**
   * The cursor is a topic id, and an index in that topic's subscriptions combined with a slot. A
   * subscription with many queues is returned in parts, whose lags add up.
   */
  Page<SubscriptionStatus> listSubscriptions(ListSubscriptionsRequest list) {
    List<SubscriptionStatus> statuses = new ArrayList<>();
    Cursor cursor = list.cursor();
    int cost = 0;
    for (TopicQueues topic :
        directory.listTopicsFrom(Math.clamp(cursor.major(), 0, Integer.MAX_VALUE))) {
      List<Subscription> subscriptions = topic.getSubscriptions();
      long start = topic.getTopicId() == cursor.major() ? cursor.minor() : 0;
      int index = (int) (start >>> Integer.SIZE);
      int slot = Math.clamp(start & 0xFFFF_FFFFL, 0, topic.getSlotCount());
      while (index < subscriptions.size()) {
        if (cost++ >= MAX_PAGE_COST) {
          return new Page<>(
              statuses, new Cursor(topic.getTopicId(), ((long) index << Integer.SIZE) + slot));
        }
        Subscription subscription = subscriptions.get(index);
        int endSlot = topic.getSlotCount();
        if (list.consumerGroup().isEmpty()
            || list.consumerGroup().equals(subscription.getGroup().getName())) {
          endSlot = Math.min(endSlot, slot + MAX_PAGE_QUEUES);
          statuses.add(summarizeSlots(subscription, slot, endSlot));
          cost += SUBSCRIPTION_COST + endSlot - slot + subscription.getMembers().size();
        }
        slot = endSlot;
        if (slot == topic.getSlotCount()) {
          index++;
          slot = 0;
        }
      }
    }
    return new Page<>(statuses, null);
  }

  /** Only the part that starts at slot 0 includes the blocked keys. */
  private SubscriptionStatus summarizeSlots(Subscription subscription, int firstSlot, int endSlot) {
    int topicId = subscription.getQueues().getTopicId();
    long lag = 0;
    for (int slot = firstSlot; slot < endSlot; slot++) {
      lag += computeLag(subscription, slot);
    }
    long blockedKeyCount = 0;
    if (firstSlot == 0) {
      for (Member member : subscription.getMembers()) {
        blockedKeyCount += reports.getFailures(member, topicId).blockedKeyCount();
      }
    }
    return new SubscriptionStatus(
        subscription.getGroup().getName(),
        topicId,
        subscription.getMembers().size() + subscription.getSelfAssignment().getMemberCount(),
        lag,
        blockedKeyCount);
  }

  private long computeLag(Subscription subscription, int slot) {
    int queueId = subscription.getQueues().getQueueId(slot);
    return expiredOffsets.countUnacknowledged(
        queueId, subscription.getProgress().getProgress(slot));
  }

  private Page<QueueStatus> listQueues(Subscription subscription, int firstSlot) {
    List<QueueStatus> statuses = new ArrayList<>();
    for (int slot = firstSlot; slot < subscription.getQueues().getSlotCount(); slot++) {
      if (statuses.size() == MAX_PAGE_QUEUES) {
        return new Page<>(statuses, new Cursor(slot, 0));
      }
      int queueId = subscription.getQueues().getQueueId(slot);
      Member owner = subscription.getOwnership().findOwner(slot);
      statuses.add(
          new QueueStatus(
              queueId,
              subscription.getProgress().getWatermark(slot),
              indexStore.getEndOffset(queueId),
              computeLag(subscription, slot),
              owner == null ? null : owner.getMemberId()));
    }
    return new Page<>(statuses, null);
  }

  private Page<MemberStatus> listMembers(
      Subscription subscription, int firstRank, Principal principal) {
    int topicId = subscription.getQueues().getTopicId();
    // Keys and handler errors are content of the topic. Their count is not.
    boolean showsMessages =
        principal.isPermitted(Privilege.MONITOR)
            || principal.isPermitted(Privilege.CONSUME, state.getTopicName(topicId));
    List<MemberStatus> statuses = new ArrayList<>();
    int messageCount = 0;
    for (int rank = firstRank; rank < subscription.getMembers().size(); rank++) {
      if (messageCount >= MAX_PAGE_MESSAGES) {
        return new Page<>(statuses, new Cursor(rank, 0));
      }
      Member member = subscription.getMembers().get(rank);
      TopicFailures failures = reports.getFailures(member, topicId);
      if (!showsMessages) {
        failures = new TopicFailures(topicId, failures.blockedKeyCount(), List.of());
      }
      statuses.add(
          new MemberStatus(
              member.getMemberId(), leases.getAddress(member.getMembershipId()), failures));
      messageCount += failures.messages().size();
    }
    return new Page<>(statuses, null);
  }
}
