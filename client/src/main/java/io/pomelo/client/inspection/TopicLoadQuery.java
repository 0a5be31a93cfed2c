package io.pomelo.client.inspection;

import io.pomelo.client.TopicLoad;
import io.pomelo.client.TopicLoad.KeyRate;
import io.pomelo.client.TopicLoad.QueueRate;
import io.pomelo.client.cluster.Call;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.DescribeLoadRequest;
import io.pomelo.protocol.growth.GroupLoad;
import io.pomelo.protocol.growth.GroupLoad.KeyLoad;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Combines the groups' answers to DESCRIBE_LOAD for one topic. */
final class TopicLoadQuery {
  private static final int HOT_KEY_COUNT = 10;

  private final TopicMetadata topic;
  private final List<QueueRate> queues = new ArrayList<>();
  private final List<KeyRate> keys = new ArrayList<>();

  private TopicLoadQuery(TopicMetadata topic) {
    this.topic = topic;
  }

  /** The result is empty while the cluster has nodes that cannot answer. */
  static CompletableFuture<TopicLoad> describeLoad(LeaderRequests requests, String name) {
    return requests
        .loadView(name)
        .thenCompose(
            view -> {
              TopicLoadQuery query = new TopicLoadQuery(view.getMetadata().getTopic(name));
              List<Integer> groupIds =
                  view.getMetadata().getShards().isEnabled()
                      ? query.topic.listGroupIds()
                      : List.of();
              return CompletableFuture.allOf(
                      groupIds.stream()
                          .map(groupId -> query.askGroup(requests, groupId))
                          .toArray(CompletableFuture[]::new))
                  .thenApply(ignored -> query.createResult());
            });
  }

  private CompletableFuture<Void> askGroup(LeaderRequests requests, int groupId) {
    Call<Optional<GroupLoad>> call =
        new Call<>(
            FrameType.DESCRIBE_LOAD,
            new DescribeLoadRequest(topic.topicId(), DescribeLoadRequest.MAX_SAMPLE_COUNT),
            body -> Optional.of(GroupLoad.decode(body)));
    return requests
        .sendRead(groupId, call, Optional.empty())
        .thenAccept(answer -> answer.ifPresent(load -> addLoad(groupId, load)));
  }

  private synchronized void addLoad(int groupId, GroupLoad load) {
    Map<Integer, List<KeyLoad>> keysByQueueId =
        load.keys().stream().collect(Collectors.groupingBy(KeyLoad::queueId));
    for (QueueMetadata queue : topic.listQueues(groupId)) {
      long messageCount = 0;
      long byteCount = 0;
      for (KeyLoad key : keysByQueueId.getOrDefault(queue.queueId(), List.of())) {
        messageCount += key.messageCount();
        byteCount += key.byteCount();
        if (!key.key().isEmpty()) {
          keys.add(
              new KeyRate(
                  key.key(),
                  queue.index(),
                  roundRate(load, key.messageCount()),
                  Math.round(load.computeRate(key.byteCount()))));
        }
      }
      queues.add(
          new QueueRate(
              queue.index(),
              groupId,
              roundRate(load, messageCount),
              Math.round(load.computeRate(byteCount))));
    }
  }

  private synchronized TopicLoad createResult() {
    return new TopicLoad(
        queues.stream().sorted(Comparator.comparingInt(QueueRate::queue)).toList(),
        keys.stream()
            .sorted(
                Comparator.comparingDouble(KeyRate::messagesPerSecond)
                    .reversed()
                    .thenComparing(KeyRate::key))
            .limit(HOT_KEY_COUNT)
            .toList());
  }

  private static double roundRate(GroupLoad load, long count) {
    return Math.round(10 * load.computeRate(count)) / 10.0;
  }
}
