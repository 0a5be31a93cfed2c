package io.pomelo.server.admin;

import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.inspection.GroupContents.QueuePrefix;
import io.pomelo.server.admin.ExcludedGroup.StoredRecord;
import io.pomelo.server.admin.ExcludedGroup.TopicQueue;
import io.pomelo.server.admin.ExcludedGroup.Visitor;
import io.pomelo.server.support.Retries;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** The parts of an excluded group's queues that may have messages which the cluster lacks. */
final class OffsetRanges {
  /** Covers an election in the group that stores a moved queue's history. */
  private static final Duration HISTORY_TIMEOUT = Duration.ofSeconds(20);

  private static final class Range {
    final int queueId;
    final long endOffset;
    long nextOffset;

    Range(int queueId, long startOffset, long endOffset) {
      this.queueId = queueId;
      this.endOffset = endOffset;
      nextOffset = startOffset;
    }
  }

  private final ExcludedGroup group;
  private final List<Range> ranges = new ArrayList<>();
  private final List<GroupAdoption.Omission> omissions = new ArrayList<>();

  /**
   * Selects the ranges, and fails unless each can be read.
   *
   * @param forkPosition the cluster has the log below this position. With -1, the ranges are the
   *     backlogs instead
   * @param isAbandoned selects the groups whose part of a queue's history is omitted if it cannot
   *     be read
   */
  OffsetRanges(ExcludedGroup group, long forkPosition, IntPredicate isAbandoned)
      throws IOException {
    this.group = group;
    // A resolved dead letter or retry is no part of any key's sequence.
    Map<Integer, Long> startOffsets =
        group.findBacklogStarts(
            topic -> forkPosition < 0 || TopicNames.findConsumerGroup(topic.name()) != null);
    Map<Integer, Long> endOffsets = group.findEndOffsets();
    Map<Integer, QueuePrefix> prefixesByQueueId = new HashMap<>();
    group.fetchPrefixes().forEach(prefix -> prefixesByQueueId.put(prefix.queueId(), prefix));
    Instant deadline = Instant.now().plus(HISTORY_TIMEOUT);
    for (TopicQueue location : group.listQueues()) {
      int queueId = location.queue().queueId();
      long offset = startOffsets.getOrDefault(queueId, 0L);
      QueuePrefix prefix = prefixesByQueueId.get(queueId);
      if (prefix != null && offset < prefix.endOffset()) {
        if (offset < prefix.remoteEndOffset()) {
          offset = checkRemoteHistory(location, prefix, offset, deadline, isAbandoned);
        }
        ranges.add(new Range(queueId, offset, prefix.endOffset()));
        offset = prefix.endOffset();
      }
      long endOffset = endOffsets.getOrDefault(queueId, 0L);
      if (forkPosition > 0 && offset < endOffset) {
        offset = Math.max(offset, group.findVisibleOffset(queueId, forkPosition).orElse(endOffset));
      }
      ranges.add(new Range(queueId, offset, Long.MAX_VALUE));
    }
  }

  /** Returns the offset from which the queue can be read. */
  private long checkRemoteHistory(
      TopicQueue location,
      QueuePrefix prefix,
      long offset,
      Instant deadline,
      IntPredicate isAbandoned)
      throws IOException {
    try {
      Retries.runWithRetries(
          Duration.ofSeconds(Math.max(0, Duration.between(Instant.now(), deadline).toSeconds())),
          () -> group.checkReadable(prefix.queueId(), offset));
      return offset;
    } catch (IOException e) {
      String range =
          "offsets %d to %d of queue %d"
              .formatted(offset, prefix.remoteEndOffset() - 1, location.queue().index());
      if (!isAbandoned.test(prefix.sourceGroupId())) {
        throw new IOException(
            "cannot read %s of topic '%s' from group %d: %s; start that group, or give it up with --abandon-groups"
                .formatted(range, location.topic().name(), prefix.sourceGroupId(), e.getMessage()),
            e);
      }
      omissions.add(
          new GroupAdoption.Omission(
              range,
              location.topic().name(),
              "",
              "only group %d has stored them, and it does not serve them"
                  .formatted(prefix.sourceGroupId())));
      return prefix.remoteEndOffset();
    }
  }

  List<GroupAdoption.Omission> listOmissions() {
    return omissions;
  }

  /** Visits the messages that no earlier call has visited, in each queue's order. */
  void readMessages(Visitor<StoredRecord> visitor) throws IOException {
    // Most queues have no such message, and a read of each would take a round trip.
    Map<Integer, Long> endOffsets = group.findEndOffsets();
    for (Range range : ranges) {
      long endOffset =
          Math.min(range.endOffset, endOffsets.getOrDefault(range.queueId, Long.MAX_VALUE));
      if (range.nextOffset < endOffset) {
        group.readQueue(range.queueId, range.nextOffset, endOffset, visitor);
        range.nextOffset = endOffset;
      }
    }
  }
}
