package io.pomelo.client.consumer.queue;

import io.pomelo.protocol.inspection.BlockingMessage;
import io.pomelo.protocol.inspection.HandlerFailure;
import io.pomelo.protocol.inspection.ReportFailuresRequest;
import io.pomelo.protocol.inspection.TopicFailures;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The messages that are retried in place or whose call hangs, for reports to the leader. An entry
 * is removed by the next report after its message has succeeded, so that a successful handler call
 * costs nothing here.
 */
public final class BlockedKeys {
  /** One message and its wait for the next attempt. */
  public static final class Entry {
    private final OwnedQueue queue;
    private BlockingMessage description;
    private boolean wasReported;
    private boolean isSkipped;
    private @Nullable Runnable continuation;

    private Entry(OwnedQueue queue, BlockingMessage description) {
      this.queue = queue;
      this.description = description;
    }

    /** Returns whether an operator has acknowledged the message in place of the handler. */
    public boolean isSkipped() {
      return isSkipped;
    }

    public long getOffset() {
      return description.offset();
    }

    public void startWaiting(Runnable newContinuation) {
      continuation = newContinuation;
    }

    /** Runs the continuation, unless the wait has already ended. */
    public void endWaiting() {
      Runnable pending = continuation;
      continuation = null;
      if (pending != null) {
        pending.run();
      }
    }
  }

  /** In order of the first failure. */
  private final Map<Long, Entry> entriesByPosition = new LinkedHashMap<>();

  public Entry recordFailure(
      OwnedQueue queue, BufferedMessage message, String error, long failureMs) {
    Entry entry = entriesByPosition.get(message.getPosition());
    BlockingMessage description =
        new BlockingMessage(
            queue.getQueueId(),
            queue.getEpoch(),
            message.getOffset(),
            message.getPosition(),
            message.getKey(),
            new HandlerFailure(
                message.getAttempt(),
                entry == null ? failureMs : entry.description.failure().firstFailureMs(),
                error));
    if (entry == null || !entry.queue.equals(queue)) {
      entry = new Entry(queue, description);
      entriesByPosition.put(message.getPosition(), entry);
    }
    entry.description = description;
    return entry;
  }

  /** A source that creates no reports must call this periodically. */
  public void removeResolvedEntries() {
    entriesByPosition
        .values()
        .removeIf(entry -> entry.queue.isStopped() || !entry.queue.isPending(entry.getOffset()));
  }

  /** The report also has {@code leasedByTopicId}, the hung calls of released queues. */
  public List<TopicFailures> createReport(Map<Integer, List<BlockingMessage>> leasedByTopicId) {
    removeResolvedEntries();
    // The response must not affect an entry that a later assignment puts in place of one of these.
    entriesByPosition.values().forEach(entry -> entry.wasReported = true);
    List<Map.Entry<Integer, BlockingMessage>> messages = new ArrayList<>();
    leasedByTopicId.forEach(
        (topicId, leased) -> leased.forEach(message -> messages.add(Map.entry(topicId, message))));
    entriesByPosition
        .values()
        .forEach(entry -> messages.add(Map.entry(entry.queue.getTopicId(), entry.description)));
    Map<Integer, Long> countsByTopicId =
        messages.stream()
            .collect(Collectors.groupingBy(Map.Entry::getKey, TreeMap::new, Collectors.counting()));
    Map<Integer, List<BlockingMessage>> oldestByTopicId =
        messages.stream()
            .limit(ReportFailuresRequest.MAX_MESSAGES)
            .collect(
                Collectors.groupingBy(
                    Map.Entry::getKey,
                    Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    return countsByTopicId.entrySet().stream()
        .map(
            topic ->
                new TopicFailures(
                    topic.getKey(),
                    topic.getValue().intValue(),
                    oldestByTopicId.getOrDefault(topic.getKey(), List.of())))
        .toList();
  }

  /**
   * Skips a message now if it waits for its next attempt, and otherwise once its call fails or
   * hangs.
   */
  public void skipMessage(long position) {
    Entry entry = entriesByPosition.get(position);
    if (entry != null && entry.wasReported) {
      entry.isSkipped = true;
      entry.endWaiting();
    }
  }
}
