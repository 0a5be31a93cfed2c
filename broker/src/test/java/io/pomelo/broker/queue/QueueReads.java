package io.pomelo.broker.queue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.ListSubscriptionsRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.record.MessageRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Reads the queues of a {@link BrokerCluster} through the requests that clients send. */
public record QueueReads(BrokerCluster cluster) {
  /**
   * Returns the records of all fetches from offset 0, and checks that the entries are contiguous.
   */
  public List<TestEntry> fetchRecords(QueueMetadata queue) {
    List<TestEntry> records = new ArrayList<>();
    long offset = 0;
    List<TestEntry> entries;
    do {
      entries =
          cluster
              .executeRequest(
                  queue.groupId(),
                  FrameType.FETCH,
                  FetchRequest.withoutGroup(queue.queueId(), offset, 1 << 20))
              .decodeBody(TestEntry::decodeEntries);
      for (TestEntry entry : entries) {
        assertThat(entry.queueId()).isEqualTo(queue.queueId());
        assertThat(entry.startOffset()).isEqualTo(offset);
        offset = entry.endOffset();
        if (entry.body() != null) {
          records.add(entry);
        }
      }
    } while (!entries.isEmpty());
    return records;
  }

  public List<String> fetchBodies(QueueMetadata queue) {
    return fetchRecords(queue).stream().map(entry -> Objects.requireNonNull(entry.body())).toList();
  }

  /** Returns the bodies that a search of the queue finds; an empty {@code key} selects all. */
  public List<String> searchBodies(QueueMetadata queue, String key, long fromMs, long toMs) {
    MessageFilter filter =
        new MessageFilter(
            MessageFilter.ANY,
            KeyHash.hashKey(key.getBytes(UTF_8)),
            MessageFilter.ANY,
            fromMs,
            toMs);
    FindMessagesRequest find =
        new FindMessagesRequest(
            FindMessagesRequest.Source.QUEUE, queue.queueId(), filter, Cursor.START, 100, 1 << 20);
    return findMessages(queue.groupId(), find, Integer.MAX_VALUE).stream()
        .map(
            found -> {
              ByteBuf record = Unpooled.wrappedBuffer(found.recordPrefix());
              assertThat(MessageRecord.getQueueId(record, 0)).isEqualTo(queue.queueId());
              return new String(MessageRecord.getBody(record, 0), UTF_8);
            })
        .toList();
  }

  /**
   * Returns the offset to which a reset to {@code timeMs} moves a subscription, or -1 for the end.
   */
  public long findOffsetByTime(QueueMetadata queue, long timeMs) {
    List<FoundMessage> found =
        findMessages(
            queue.groupId(), FindMessagesRequest.ofFirstMessageSince(queue.queueId(), timeMs), 1);
    return found.isEmpty() ? -1 : found.getFirst().offset();
  }

  public List<FoundMessage> findMessages(int groupId, FindMessagesRequest find, int minCount) {
    List<FoundMessage> found = new ArrayList<>();
    for (Cursor cursor = find.cursor(); cursor != null && found.size() < minCount; ) {
      Page<FoundMessage> page =
          cluster
              .executeRequest(
                  groupId, FrameType.FIND_MESSAGES, find.withPage(cursor, find.maxCount()))
              .decodeBody(body -> Page.decode(body, FoundMessage::decode));
      found.addAll(page.items());
      cursor = page.next();
    }
    return found;
  }

  /** Returns the lag of a consumer group's subscriptions in one broker group. */
  public long getLag(int groupId, String consumerGroup) {
    return cluster
        .executeRequest(
            groupId,
            FrameType.LIST_SUBSCRIPTIONS,
            new ListSubscriptionsRequest(consumerGroup, Cursor.START))
        .decodeBody(body -> Page.decode(body, SubscriptionStatus::decode))
        .items()
        .stream()
        .mapToLong(SubscriptionStatus::lag)
        .sum();
  }

  /** Moves a subscription, which is created if necessary, to {@code offset} in one queue. */
  public void resetProgress(SubscriptionId subscription, QueueMetadata queue, long offset) {
    cluster
        .executeRequest(
            queue.groupId(),
            FrameType.CHANGE_PROGRESS,
            new ChangeProgressRequest(
                subscription,
                true,
                ChangeProgressRequest.Action.RESET,
                List.of(new ChangeProgressRequest.QueueOffset(queue.queueId(), offset))))
        .decodeBody(body -> body);
  }
}
