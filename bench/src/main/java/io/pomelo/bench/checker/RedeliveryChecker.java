package io.pomelo.bench.checker;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks that a redelivery replays a key without a gap: after 1, 2, 3, 2 comes 3 or another rewind,
 * never 4. It has state only for keys that are in the middle of a replay. Thread-safe.
 */
final class RedeliveryChecker {

  private record GroupKey(String group, String topic, String key) {}

  private record Replay(long offset, long expectedId) {}

  private final Map<GroupKey, Replay> replays = new ConcurrentHashMap<>();
  private final RecentMessages recentMessages;
  private final ViolationLog violations;

  RedeliveryChecker(RecentMessages recentMessages, ViolationLog violations) {
    this.recentMessages = recentMessages;
    this.violations = violations;
  }

  void checkDelivery(String group, Delivery delivery, long messageId, boolean redelivered) {
    if (!redelivered && replays.isEmpty()) {
      return;
    }
    GroupKey groupKey = new GroupKey(group, delivery.topic(), delivery.key());
    Replay replay = replays.remove(groupKey);
    if (replay != null && messageId != replay.expectedId() && delivery.offset() > replay.offset()) {

      violations.addViolation(
          ViolationType.SKIPPED,
          "after the redelivery of offset "
              + replay.offset()
              + ", group "
              + group
              + " received message "
              + messageId
              + " ("
              + delivery
              + ") instead of message "
              + replay.expectedId());
    }
    long successorId =
        redelivered ? recentMessages.getSuccessorId(messageId) : TrackedMessage.NO_ID;
    if (successorId != TrackedMessage.NO_ID) {
      replays.put(groupKey, new Replay(delivery.offset(), successorId));
    }
  }

  int getReplayCount() {
    return replays.size();
  }
}
