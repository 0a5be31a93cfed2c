package io.pomelo.broker.retention.policy;

import io.pomelo.broker.retention.measurement.MessageSizes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Keeps a replay from refusing a topic's sends. A backward reset or a new subscription adds
 * messages to the backlog that are already on disk. Such a backlog may exceed the quota until it
 * grows by an eighth of the quota above its minimum since then, so a stalled replay cannot fill the
 * disk. The state belongs to one term of leadership.
 */
public final class ReplayAllowances {
  private static final int QUOTA_TO_GROWTH_RATIO = 8;

  private record TopicState(
      long minOffsetSum,
      long allowedBytes,
      boolean isExceeded,
      long backlogBytes,
      long replayedBytes) {}

  private static final TopicState INITIAL_STATE = new TopicState(0, 0, false, 0, 0);

  private final Map<Integer, TopicState> statesByTopicId = new TreeMap<>();
  private final Set<Integer> inheritedTopicIds = new TreeSet<>();

  /**
   * Reports that the previous leader accepted the topic's sends. If its first measurement exceeds
   * the quota, a replay is assumed to be running.
   */
  public void inheritTopic(int topicId) {
    inheritedTopicIds.add(topicId);
  }

  /** Call it after {@link #inheritTopic}. The first measurement then sets the allowance. */
  public void inheritReplay(ReplaySize replay) {
    long allowedBytes = inheritedTopicIds.contains(replay.topicId()) ? Long.MAX_VALUE : 0;
    statesByTopicId.put(
        replay.topicId(), new TopicState(0, allowedBytes, false, 0, replay.byteCount()));
  }

  /** Rounds the sizes to multiples of {@code unitBytes}, so that they rarely change. */
  public List<ReplaySize> listReplaySizes(long unitBytes) {
    return statesByTopicId.entrySet().stream()
        .map(
            entry ->
                new ReplaySize(
                    entry.getKey(),
                    (entry.getValue().replayedBytes() + unitBytes / 2) / unitBytes * unitBytes))
        .filter(replay -> replay.byteCount() > 0)
        .toList();
  }

  /**
   * Records a topic's measurement, and returns whether it exceeds both the quota and the allowance.
   */
  boolean evaluateBacklog(int topicId, MessageSizes backlog, long quotaBytes) {
    TopicState previous = statesByTopicId.getOrDefault(topicId, INITIAL_STATE);
    long backlogBytes = backlog.recordBytes();
    boolean inheritsReplay = inheritedTopicIds.remove(topicId) && backlogBytes > quotaBytes;
    boolean startsReplay = inheritsReplay || hasRewound(previous, backlog);
    long replayedBytes = inheritsReplay ? backlogBytes : estimateReplayedBytes(topicId, backlog);
    long allowedBytes =
        startsReplay ? backlogBytes : Math.min(previous.allowedBytes(), backlogBytes);
    boolean isExceeded =
        backlogBytes > Math.max(quotaBytes, allowedBytes + quotaBytes / QUOTA_TO_GROWTH_RATIO);
    statesByTopicId.put(
        topicId,
        new TopicState(
            backlog.minOffsetSum(), allowedBytes, isExceeded, backlogBytes, replayedBytes));
    return isExceeded;
  }

  /** Returns the part of {@code backlog} that a replay has added. Call it before the evaluation. */
  long estimateReplayedBytes(int topicId, MessageSizes backlog) {
    TopicState previous = statesByTopicId.getOrDefault(topicId, INITIAL_STATE);
    long addedBytes =
        hasRewound(previous, backlog) ? backlog.recordBytes() - previous.backlogBytes() : 0;
    return Math.clamp(previous.replayedBytes() + addedBytes, 0, backlog.recordBytes());
  }

  private static boolean hasRewound(TopicState previous, MessageSizes backlog) {
    return !previous.isExceeded() && backlog.minOffsetSum() < previous.minOffsetSum();
  }

  public void removeTopics(IntPredicate isDeleted) {
    statesByTopicId.keySet().removeIf(isDeleted::test);
  }
}
