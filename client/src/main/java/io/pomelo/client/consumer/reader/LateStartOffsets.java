package io.pomelo.client.consumer.reader;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.FindStartOffsetsRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The offsets at which a reader started, in a broker group that it reached only afterward. */
final class LateStartOffsets {
  private final ConsumerContext context;
  private final int groupId;
  private final Map<Integer, Long> offsetsByQueueId = new HashMap<>();
  private final Set<Integer> requestedTopicIds = new HashSet<>();

  /** Grows while responses are slow. A start that is too early only adds messages. */
  private long delayMarginMs;

  LateStartOffsets(ConsumerContext context, int groupId) {
    this.context = context;
    this.groupId = groupId;
  }

  /** Returns null, and asks the leader, if the offset is not known yet. */
  @Nullable Long takeOffset(TopicMetadata topic, int queueId) {
    Long offset = offsetsByQueueId.remove(queueId);
    if (offset == null && requestedTopicIds.add(topic.topicId())) {
      requestOffsets(topic);
    }
    return offset;
  }

  private void requestOffsets(TopicMetadata topic) {
    FindStartOffsetsRequest request =
        new FindStartOffsetsRequest(
            topic.topicId(),
            topic.computeRequiredVersion(groupId),
            context.startTime().getMsSinceCall() + delayMarginMs);
    context
        .cluster()
        .getGroupLeader(groupId)
        .sendRequest(
            new Call<>(
                FrameType.FIND_START_OFFSETS,
                request,
                body -> Wire.readList(body, QueueOffset::decode)),
            context.cluster().getRequestTimeout(),
            Callback.of(
                offsets -> {
                  requestedTopicIds.remove(topic.topicId());
                  // The leader counts from the arrival, so a request's delay moves the start.
                  if (context.startTime().getMsSinceReturn() <= request.startAgeMs()) {
                    offsets.forEach(start -> offsetsByQueueId.put(start.queueId(), start.offset()));
                  } else {
                    delayMarginMs = 2 * delayMarginMs + 1000;
                  }
                },
                failure -> requestedTopicIds.remove(topic.topicId())));
  }
}
