package io.pomelo.broker.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.LoadSampler.Sample;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.measurement.HistoryMeter;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.growth.DescribeLoadRequest;
import io.pomelo.protocol.growth.GroupLoad;
import io.pomelo.protocol.growth.GroupLoad.KeyLoad;
import io.pomelo.protocol.growth.GroupLoad.StoredShare;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Serves DESCRIBE_LOAD from the {@link LoadSampler}. */
public final class LoadService implements BrokerComponent {
  private static final long MAX_WINDOW_MS = 30_000;
  private static final long ADJUSTMENT_INTERVAL_MS = 1000;
  private static final int HOT_KEY_COUNT = 10;
  private static final int MAX_STORED_SHARES = 1024;

  private record KeyId(int queueId, long keyHash) {}

  /** The samples of one key. */
  private static final class KeyTotal {
    final int queueId;
    final Sample newest;
    final TopicMetadata topic;
    long messageCount;
    long byteCount;
    String key = "";

    KeyTotal(int queueId, Sample newest, TopicMetadata topic) {
      this.queueId = queueId;
      this.newest = newest;
      this.topic = topic;
    }
  }

  private final BrokerContext context;
  private final QueueTable queues;
  private final DiskUsage diskUsage;
  private final HistoryMeter historyMeter;
  private long lastAdjustmentMs;

  /** The group's shards, and their epochs. Samples from before their last change are not used. */
  private Map<Integer, Integer> epochsByShardId = Map.of();

  private long ownerChangeMs;

  public LoadService(
      BrokerContext context, QueueTable queues, DiskUsage diskUsage, HistoryMeter historyMeter) {
    this.historyMeter = historyMeter;
    this.context = context;
    this.queues = queues;
    this.diskUsage = diskUsage;
    lastAdjustmentMs = context.clock().getMonotonicMs();
    ownerChangeMs = context.clock().getWallTimeMs();
    queues.getListeners().addUpdateListener(this::detectOwnerChange);
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.DESCRIBE_LOAD, DescribeLoadRequest::decode, this::handleDescribe);
  }

  @Override
  public void poll() {
    long elapsedMs = context.clock().getMonotonicMs() - lastAdjustmentMs;
    if (elapsedMs >= ADJUSTMENT_INTERVAL_MS) {
      lastAdjustmentMs += elapsedMs;
      queues.getSampler().adjustRate(elapsedMs);
    }
  }

  private void detectOwnerChange() {
    Map<Integer, Integer> epochs =
        queues.getMetadata().getShards().shards().stream()
            .filter(shard -> shard.groupId() == context.groupId() && shard.epoch() > 1)
            .collect(Collectors.toMap(Shard::shardId, Shard::epoch));
    // A shard that arrives has no samples. Those of one that leaves are dropped with its queues.
    if (!epochsByShardId.entrySet().containsAll(epochs.entrySet())) {
      ownerChangeMs = context.dispatcher().getCommandTimestampMs();
    }
    epochsByShardId = epochs;
  }

  private void handleDescribe(Request request, DescribeLoadRequest query) {
    long nowMs = context.clock().getWallTimeMs();
    long startMs = Math.max(ownerChangeMs, nowMs - MAX_WINDOW_MS);
    int maxCount = Math.clamp(query.maxSampleCount(), 1, DescribeLoadRequest.MAX_SAMPLE_COUNT);
    List<Sample> samples = queues.getSampler().listSamples(startMs, maxCount);
    long windowMs =
        Math.max(
            1, nowMs - (samples.size() == maxCount ? samples.getLast().timestampMs() : startMs));
    List<KeyTotal> totals = sumSamples(samples, query.topicId());
    Runnable response =
        () ->
            request.sendResponse(
                new GroupLoad(
                    windowMs,
                    samples.size(),
                    diskUsage.getRetainedBytes(),
                    diskUsage.getGroupCapacityBytes(),
                    totals.stream().map(this::describeKey).toList(),
                    query.topicId() == DescribeLoadRequest.ALL_TOPICS
                        ? sampleStoredBytes(Math.min(maxCount, MAX_STORED_SHARES))
                        : List.of()));
    List<KeyTotal> hottest =
        query.topicId() == DescribeLoadRequest.ALL_TOPICS
            ? List.of()
            : totals.stream()
                .filter(total -> total.newest.keyHash() != KeyHash.NO_KEY)
                .sorted(Comparator.comparingLong(total -> -total.messageCount))
                .limit(HOT_KEY_COUNT)
                .toList();
    readKeys(hottest.iterator(), response);
  }

  private List<KeyTotal> sumSamples(List<Sample> samples, int topicId) {
    Map<KeyId, KeyTotal> totals = new LinkedHashMap<>();
    for (Sample sample : samples) {
      int queueId =
          queues.getResolver().resolveQueue(sample.queueId(), sample.position(), sample.keyHash());
      TopicMetadata topic = queueId == QueueTable.NO_QUEUE ? null : queues.findTopic(queueId);
      if (topic != null
          && (topicId == DescribeLoadRequest.ALL_TOPICS || topicId == topic.topicId())) {
        KeyTotal total =
            totals.computeIfAbsent(
                new KeyId(queueId, sample.keyHash()), _ -> new KeyTotal(queueId, sample, topic));
        total.messageCount += sample.weight();
        total.byteCount += (long) sample.weight() * sample.size();
      }
    }
    return List.copyOf(totals.values());
  }

  /**
   * Takes a sample at equal distances in the queues' bytes, and assumes that each queue's keys are
   * equally large.
   */
  private List<StoredShare> sampleStoredBytes(int maxCount) {
    long totalBytes =
        historyMeter.getPassCount() == 0
            ? 0
            : queues.streamQueueIds().mapToLong(this::estimateBytes).sum();
    List<StoredShare> shares = new ArrayList<>();
    if (totalBytes == 0) {
      return shares;
    }
    long distance = Math.ceilDiv(totalBytes, maxCount);
    long offset = distance / 2;
    for (TopicMetadata topic : queues.getMetadata().listTopics()) {
      for (QueueMetadata queue : topic.listQueues(context.groupId())) {
        long queueBytes = estimateBytes(queue.queueId());
        for (; offset < queueBytes; offset += distance) {
          long hashOffset = (long) ((double) offset / queueBytes * queue.hashRange().getWidth());
          shares.add(
              new StoredShare(topic.topicId(), queue.hashRange().start() + hashOffset, distance));
        }
        offset -= queueBytes;
      }
    }
    return shares;
  }

  private long estimateBytes(int queueId) {
    return historyMeter.estimateBytes(queueId, 0, Long.MAX_VALUE);
  }

  private KeyLoad describeKey(KeyTotal total) {
    QueueMetadata queue =
        total.newest.keyHash() == KeyHash.NO_KEY
            ? total.topic.findQueue(context.groupId(), total.queueId)
            : null;
    long routingHash =
        queue == null ? KeyHash.getRoutingHash(total.newest.keyHash()) : queue.hashRange().start();
    return new KeyLoad(
        total.topic.topicId(),
        total.queueId,
        routingHash,
        total.messageCount,
        total.byteCount,
        total.key);
  }

  /** Reads one record at a time. A key whose record is expired or unreadable stays unnamed. */
  private void readKeys(Iterator<KeyTotal> totals, Runnable completion) {
    if (!totals.hasNext()) {
      completion.run();
      return;
    }
    KeyTotal total = totals.next();
    Sample sample = total.newest;
    if (sample.position() < queues.getExpiredPosition(total.queueId)) {
      readKeys(totals, completion);
      return;
    }
    context
        .recordReader()
        .readRecords(
            new long[] {sample.position()},
            new int[] {sample.size()},
            new int[] {sample.checksum()},
            1,
            new ReadCallback() {
              @Override
              public void onRead(ByteBuf content) {
                try {
                  total.key = MessageRecord.getKey(content, content.readerIndex());
                } finally {
                  content.release();
                }
                readKeys(totals, completion);
              }

              @Override
              public void onFailure(IOException failure) {
                readKeys(totals, completion);
              }
            });
  }
}
