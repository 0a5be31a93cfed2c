package io.pomelo.broker.migration;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.AssignmentSuspensions.Suspension;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.growth.DescribeHandoverRequest;
import io.pomelo.protocol.growth.DescribeHandoverResponse;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Completes, on the leader, the starts at the latest of topics that have sealed queues. A key that
 * a predecessor has yet to deliver, such as one with an open transaction, must also receive its
 * messages that the start has skipped in the successors. The subscription is suspended until then.
 */
final class StartAligner {
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int ALIGNMENTS_PER_POLL = 8;
  private static final int QUEUES_PER_STEP = 256;

  private final BrokerContext context;
  private final GroupState state;
  private final SuccessorProgress successors;

  /** In the order in which they advance. */
  private final LinkedHashMap<Suspension, Alignment> alignments = new LinkedHashMap<>();

  StartAligner(BrokerContext context, GroupState state, SuccessorProgress successors) {
    this.successors = successors;
    this.context = context;
    this.state = state;
  }

  void poll(NodeRequestSender sender) {
    if (alignments.isEmpty() && state.getSuspensions().isEmpty()) {
      return;
    }
    alignments.keySet().retainAll(state.getSuspensions());
    alignments.values().removeIf(Alignment::isOutdated);
    for (Suspension suspension : state.getSuspensions()) {
      if (suspension.awaitsAlignment()) {
        alignments.computeIfAbsent(suspension, Alignment::new);
      }
    }
    for (Alignment alignment : alignments.values().stream().limit(ALIGNMENTS_PER_POLL).toList()) {
      alignments.putLast(alignment.suspension, alignment);
      alignment.runStep(sender);
    }
  }

  /**
   * Returns whether an alignment, or the copy of a subscription that is missing here, may yet make
   * skipped messages of the queue unacknowledged.
   */
  boolean mayMoveBack(String consumerGroup, int queueId) {
    TopicMetadata topic = state.getQueueTable().findTopic(queueId);
    QueueMetadata queue = topic == null ? null : topic.findQueue(context.groupId(), queueId);
    if (topic == null
        || queue == null
        || state.getFormatVersion() < FormatVersion.V3
        || !state.getQueueTable().hasRetainedMessages(queueId)
        || !topic.hasPredecessors(queue)) {
      return false;
    }
    SubscriptionId id = new SubscriptionId(consumerGroup, topic.topicId());
    if (state.getDirectory().findSubscription(id) == null) {
      return canCreate(id);
    }
    return state.getSuspensions().stream()
        .filter(suspension -> suspension.awaitsAlignment() && suspension.subscription().equals(id))
        .anyMatch(
            suspension -> {
              Alignment alignment = alignments.get(suspension);
              return alignment == null || alignment.isOutdated() || !alignment.hasAligned(queue);
            });
  }

  private boolean canCreate(SubscriptionId id) {
    try {
      state.checkCreation(id);
      return true;
    } catch (PomeloException _) {
      return false;
    }
  }

  void onLeadershipLost() {
    alignments.clear();
  }

  /**
   * Asks for the keys of sealed queues, scans their successors, and then ends the suspension. It
   * proceeds by generation, since a scan can add keys for the next one. A group therefore waits
   * only for older generations of other groups, and no cycle arises.
   */
  private final class Alignment {
    private final Suspension suspension;
    private final SubscriptionId id;
    private final List<QueueRange> sealedRanges;
    private final Deque<List<QueueMetadata>> undescribedBatches = new ArrayDeque<>();
    private final Deque<QueueMetadata> unscannedQueues = new ArrayDeque<>();
    private final Map<Integer, List<Integer>> keysByQueueIndex = new HashMap<>();
    private long nextStepNanos = context.clock().getMonotonicNanos();
    private int nodeIndex;

    /** The indexes of the queues that have been moved back by too many messages to list. */
    private final Set<Integer> backlogIndexes = new HashSet<>();

    private long lastProposedPosition;

    /** The {@code openedVersion} of the queue whose scan began last. */
    private long scannedVersion;

    /** Whether a scan is running, or the end has been proposed. */
    private boolean isWaiting;

    Alignment(Suspension suspension) {
      this.suspension = suspension;
      id = suspension.subscription();
      sealedRanges = listSealedRanges();
      Subscription subscription = state.getDirectory().findSubscription(id);
      TopicMetadata topic = state.getQueueTable().findTopicById(id.topicId());
      if (subscription == null || topic == null) {
        return;
      }
      successors.listSkippedSuccessors(subscription).stream()
          .sorted(Comparator.comparingLong(QueueMetadata::openedVersion))
          .forEach(unscannedQueues::add);
      topic.listGroupIds().stream()
          .flatMap(
              groupId ->
                  topic.listQueues(groupId).stream()
                      .filter(QueueMetadata::isSealed)
                      .collect(Collectors.groupingBy(QueueMetadata::openedVersion))
                      .values()
                      .stream())
          .flatMap(
              generation ->
                  generation.stream()
                      .gather(Gatherers.windowFixed(DescribeHandoverRequest.MAX_QUEUE_COUNT)))
          .sorted(Comparator.comparingLong(batch -> batch.getFirst().openedVersion()))
          .forEach(undescribedBatches::add);
    }

    /** Returns whether the conversion has split, moved or merged sealed queues since the start. */
    boolean isOutdated() {
      return state.getQueueTable().getMetadata().getShards().isEnabled()
          && !sealedRanges.equals(listSealedRanges());
    }

    private List<QueueRange> listSealedRanges() {
      TopicMetadata topic = state.getQueueTable().findTopicById(id.topicId());
      return topic == null ? List.of() : topic.sealedRanges();
    }

    boolean hasAligned(QueueMetadata queue) {
      return (unscannedQueues.isEmpty()
              || unscannedQueues.getFirst().openedVersion() > queue.openedVersion())
          && (!isWaiting || scannedVersion > queue.openedVersion())
          && context.dispatcher().getCommandPosition() >= lastProposedPosition;
    }

    private boolean canScanNextQueue() {
      return !unscannedQueues.isEmpty()
          && (undescribedBatches.isEmpty()
              || undescribedBatches.getFirst().getFirst().openedVersion()
                  >= unscannedQueues.getFirst().openedVersion());
    }

    void runStep(NodeRequestSender sender) {
      if (isWaiting || context.clock().getMonotonicNanos() - nextStepNanos < 0) {
        return;
      }
      TopicMetadata topic = state.getQueueTable().findTopicById(id.topicId());
      if (topic == null
          || unscannedQueues.isEmpty()
          || state.getDirectory().findSubscription(id) == null
          || (undescribedBatches.isEmpty() && keysByQueueIndex.isEmpty())) {
        isWaiting = true;
        suspension.proposeEnd(context.proposer());
      } else if (canScanNextQueue()) {
        delayNextStep(0);
        for (int count = 0; count < QUEUES_PER_STEP && !isWaiting && canScanNextQueue(); count++) {
          scanQueue(topic, unscannedQueues.remove());
        }
      } else if (topic
          .listGroupIds()
          .contains(undescribedBatches.getFirst().getFirst().groupId())) {
        describeBatch(sender, topic, undescribedBatches.getFirst());
      } else {
        undescribedBatches.remove();
      }
    }

    /** Asks one replica after another, until the leader answers. */
    private void describeBatch(
        NodeRequestSender sender, TopicMetadata topic, List<QueueMetadata> batch) {
      List<NodeMetadata> nodes =
          state.getQueueTable().getMetadata().listGroupNodes(batch.getFirst().groupId());
      int askedIndex = nodeIndex % nodes.size();
      nodeIndex = askedIndex + 1;
      delayNextStep(RESPONSE_TIMEOUT_NANOS);
      sender.sendRequest(
          nodes.get(askedIndex).nodeId(),
          FrameType.DESCRIBE_HANDOVER,
          new DescribeHandoverRequest(
                  topic.layoutVersion(),
                  id.consumerGroup(),
                  batch.stream().map(QueueMetadata::queueId).toList())
              .withStartMs(state.getRegistry().getEntry(id).history().createdMs()),
          new NodeRequestSender.Callback() {
            @Override
            public void onResponse(ByteBuf body) {
              if (undescribedBatches.remove(batch)) {
                addKeys(topic, batch, DescribeHandoverResponse.decode(body).queues());
                nodeIndex = askedIndex;
                delayNextStep(0);
              }
            }

            @Override
            public void onFailure(ErrorCode errorCode, ErrorResponse error) {
              delayNextStep(RETRY_DELAY_NANOS);
            }
          });
    }

    private void addKeys(
        TopicMetadata topic, List<QueueMetadata> batch, List<HandoverState> states) {
      for (int index = 0; index < batch.size(); index++) {
        List<Integer> keys = states.get(index).listPendingKeys();
        if (!keys.isEmpty()) {
          keysByQueueIndex.put(batch.get(index).index(), keys);
        }
        // A queue that no alignment has moved back has a backlog only for lack of a subscription.
        if (states.get(index).hasBacklog()
            && topic.listPredecessors(batch.get(index)).stream()
                .map(QueueMetadata::index)
                .anyMatch(keysByQueueIndex::containsKey)) {
          backlogIndexes.add(batch.get(index).index());
          keysByQueueIndex.put(batch.get(index).index(), keys);
        }
      }
    }

    private void scanQueue(TopicMetadata topic, QueueMetadata queue) {
      if (keysByQueueIndex.isEmpty()) {
        return;
      }
      List<QueueMetadata> predecessors = topic.listPredecessors(queue);
      List<Integer> keys =
          predecessors.stream()
              .flatMap(
                  predecessor ->
                      keysByQueueIndex.getOrDefault(predecessor.index(), List.of()).stream())
              .toList();
      QueueOffset start =
          new QueueOffset(queue.queueId(), state.getWatermark(id.consumerGroup(), queue.queueId()));
      if (start.offset() <= 0) {
        return;
      }
      if (predecessors.stream().map(QueueMetadata::index).anyMatch(backlogIndexes::contains)) {
        proposeProgress(start, new QueueProgress(0, List.of()));
        return;
      }
      if (keys.isEmpty()) {
        return;
      }
      scannedVersion = queue.openedVersion();
      isWaiting = true;
      new KeyReplayScan(
              state.getIndexStore(),
              start,
              keys,
              progress -> proposeProgress(start, progress),
              _ -> {
                // The index store has reported the damage to the repair.
                isWaiting = false;
                unscannedQueues.addFirst(queue);
                delayNextStep(RESPONSE_TIMEOUT_NANOS);
              })
          .startScan();
    }

    private void proposeProgress(QueueOffset start, QueueProgress progress) {
      isWaiting = false;
      delayNextStep(0);
      if (progress.watermark() < start.offset()
          && context.log().isLeader()
          && equals(alignments.get(suspension))) {
        lastProposedPosition =
            context
                .proposer()
                .proposeCommand(
                    CommandType.REPLACE_PROGRESS,
                    new ProgressReplacement(
                        id,
                        start,
                        progress,
                        /* isReset= */ false,
                        ChangeProgressRequest.ANY_LAYOUT));
      }
    }

    private void delayNextStep(long delayNanos) {
      nextStepNanos = context.clock().getMonotonicNanos() + delayNanos;
      if (delayNanos == 0) {
        context.requestPoll();
      }
    }
  }
}
