package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.SelfAssignment.SplitFence;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Ends the split fences that a move has {@linkplain SplitFence#isDetached detached} from their
 * parents. The leader asks each parent's owner, which may be its own group, and a fence stays until
 * that has answered.
 */
public final class DetachedFenceMonitor {
  private static final long CHECK_INTERVAL_MS = 500;
  private static final long TIMEOUT_MS = 1000;
  private static final int MAX_BATCH_SIZE = 2048;

  /** {@code query} is {@code stored} with the parent's id in its owner. */
  private record Check(QueueFence stored, QueueFence query) {}

  private final BrokerContext context;
  private final GroupState state;
  private final GroupDirectory directory;

  /** Saves the scan of all subscriptions. */
  private boolean mayHaveFences = true;

  private int pendingRequestCount;
  private long nextCheckMs = Long.MIN_VALUE;

  public DetachedFenceMonitor(BrokerContext context, GroupState state) {
    this.context = context;
    this.state = state;
    directory = state.getDirectory();
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.CHECK_SPLIT_FENCES, DetachedFenceMonitor::decodeFences, this::handleCheck);
    context.dispatcher().registerCommandHandler(CommandType.END_SPLIT_FENCES, this::applyEnd);
  }

  /** Call this on all replicas, when a shard has arrived or left. */
  public void onShardMoved() {
    mayHaveFences = true;
  }

  /** Runs on the leader only. */
  public void poll() {
    if (!mayHaveFences
        || pendingRequestCount > 0
        || context.clock().getMonotonicMs() < nextCheckMs) {
      return;
    }
    nextCheckMs = context.clock().getMonotonicMs() + CHECK_INTERVAL_MS;
    List<QueueFence> fences = listDetachedFences();
    mayHaveFences = !fences.isEmpty();
    Map<Integer, Map<Integer, QueueMetadata>> queuesByTopicId = new HashMap<>();
    Map<Integer, List<Check>> checksByGroupId = new TreeMap<>();
    List<QueueFence> fencesWithoutParent = new ArrayList<>();
    for (QueueFence stored : fences) {
      QueueMetadata parent =
          queuesByTopicId
              .computeIfAbsent(stored.subscription().topicId(), this::indexQueues)
              .get(stored.fence().getParentIndex());
      if (parent == null) {
        // Its group was abandoned.
        fencesWithoutParent.add(stored);
      } else {
        QueueFence query =
            new QueueFence(
                stored.subscription(),
                stored.queueId(),
                stored.fence().withParentId(parent.queueId()));
        checksByGroupId
            .computeIfAbsent(parent.groupId(), _ -> new ArrayList<>())
            .add(new Check(stored, query));
      }
    }
    forEachBatch(fencesWithoutParent, this::proposeEnd);
    checksByGroupId.forEach(
        (groupId, checks) -> forEachBatch(checks, batch -> sendChecks(groupId, batch)));
  }

  private List<QueueFence> listDetachedFences() {
    List<QueueFence> fences = new ArrayList<>();
    for (Subscription subscription : directory.listSubscriptions()) {
      subscription
          .getSelfAssignment()
          .getFencesByQueueId()
          .forEach(
              (queueId, fence) -> {
                if (fence.isDetached()) {
                  fences.add(new QueueFence(subscription.getId(), queueId, fence));
                }
              });
    }
    return fences;
  }

  private Map<Integer, QueueMetadata> indexQueues(int topicId) {
    return Objects.requireNonNull(state.getQueueTable().findTopicById(topicId))
        .listQueues()
        .stream()
        .collect(Collectors.toMap(QueueMetadata::index, Function.identity()));
  }

  private void sendChecks(int groupId, List<Check> checks) {
    pendingRequestCount++;
    context
        .peers()
        .sendToLeader(
            groupId,
            FrameType.CHECK_SPLIT_FENCES,
            target -> Wire.writeList(target, checks.stream().map(Check::query).toList()),
            TIMEOUT_MS,
            new NodeRequestSender.Callback() {
              @Override
              public void onResponse(ByteBuf body) {
                pendingRequestCount--;
                proposeEnd(
                    Wire.readList(body, Wire::readVarInt).stream()
                        .map(index -> checks.get(index).stored())
                        .toList());
              }

              @Override
              public void onFailure(ErrorCode errorCode, ErrorResponse error) {
                pendingRequestCount--;
              }
            });
  }

  private void proposeEnd(List<QueueFence> fences) {
    if (!fences.isEmpty() && context.log().isLeader()) {
      context
          .proposer()
          .proposeCommand(CommandType.END_SPLIT_FENCES, body -> Wire.writeList(body, fences));
    }
  }

  /** A deposed leader could lack the holder's lock. */
  private void handleCheck(Request request, List<QueueFence> queries) {
    context
        .log()
        .confirmLeadership(
            isConfirmed -> {
              if (!isConfirmed || !context.log().isLeader()) {
                request.sendError(
                    ErrorCode.NOT_LEADER,
                    context.log().getLeaderId(),
                    "the node lost leadership before a majority confirmed the locks");
                return;
              }
              List<Integer> endedIndexes =
                  IntStream.range(0, queries.size())
                      .filter(index -> hasEnded(queries.get(index)))
                      .boxed()
                      .toList();
              request.sendResponse(
                  target -> Wire.writeList(target, endedIndexes, Wire::writeVarInt));
            });
  }

  /** Returns false also if the parent has left this group, or is not active here yet. */
  private boolean hasEnded(QueueFence query) {
    int parentId = query.fence().parentQueueId();
    TopicMetadata topic = parentId < 0 ? null : state.getQueueTable().findTopic(parentId);
    Subscription subscription = directory.findSubscription(query.subscription());
    return topic != null
        && topic.topicId() == query.subscription().topicId()
        && (subscription == null || !directory.isFenceNeeded(subscription, query.fence()));
  }

  /** A frozen shard may carry an ended fence to its target, which then ends it again. */
  private boolean applyEnd(Command command) {
    for (QueueFence ended : decodeFences(command.body())) {
      Subscription subscription = directory.findSubscription(ended.subscription());
      if (subscription != null) {
        subscription
            .getSelfAssignment()
            .getFencesByQueueId()
            .remove(ended.queueId(), ended.fence());
      }
    }
    return true;
  }

  private static List<QueueFence> decodeFences(ByteBuf source) {
    return Wire.readList(source, MAX_BATCH_SIZE, QueueFence::decode);
  }

  private static <T> void forEachBatch(List<T> items, Consumer<List<T>> action) {
    for (int start = 0; start < items.size(); start += MAX_BATCH_SIZE) {
      action.accept(items.subList(start, Math.min(items.size(), start + MAX_BATCH_SIZE)));
    }
  }
}
