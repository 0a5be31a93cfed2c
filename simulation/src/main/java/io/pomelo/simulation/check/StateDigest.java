package io.pomelo.simulation.check;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.Broker;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** Computes one checksum for each part of a broker's replicated state. */
final class StateDigest implements CheckpointBuilder {
  /** These sections describe files, which differ between replicas. */
  private static final Set<String> LOCAL_SECTIONS =
      Set.of("index", "imported", "schedule", "compaction", "deletion-pass", "timer-bodies");

  private final Map<String, Long> parts = new TreeMap<>();

  private StateDigest() {}

  /** Covers the parts that can be captured without side effects. */
  static Map<String, Long> digestRunningBroker(Broker broker) {
    StateDigest digest = new StateDigest();
    broker.getTransactions().captureCheckpoint(digest);
    broker.getConsumers().captureCheckpoint(digest);
    QueueTable queues = broker.getQueues();
    long queueHash = 0;
    for (int row = 0; row < queues.getRowLimit(); row++) {
      int queueId = queues.getQueueId(row);
      if (queues.findTopic(queueId) != null) {
        queueHash =
            31 * (31 * queueHash + queues.getIndexStore().getEndOffset(queueId))
                + queues.getExpiredPosition(queueId);
      }
    }
    digest.parts.put("queue offsets", queueHash);
    digest.parts.put("memory budget", broker.getMemory().getBudgetBytes());
    for (MemoryUse use : MemoryUse.values()) {
      digest.parts.put("memory of " + use.getLabel(), broker.getMemory().getUsedBytes(use));
    }
    digest.parts.put("metadata version", broker.getMetadata().getVersion());
    digest.parts.put("pending timers", broker.getTimers().getPendingCount());
    digest.parts.put("lowest timer position", broker.getTimers().getLowestPendingPosition());
    return digest.parts;
  }

  /**
   * Covers the whole checkpoint. The broker forgets its retired files, so it must publish no later
   * checkpoint.
   */
  static Map<String, Long> digestStoppingBroker(Broker broker) {
    StateDigest digest = new StateDigest();
    broker.captureCheckpoint(digest);
    return digest.parts;
  }

  @Override
  public void addSection(String name, ByteBuf content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.nioBuffer());
    parts.put(name, checksum.getValue());
    content.release();
  }

  @Override
  public void addSection(String name, SectionWriter writer) {
    if (!LOCAL_SECTIONS.contains(name)) {
      try {
        addSection(name, writer.writeSection((_, _) -> {}));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public Runnable delayPublication() {
    return () -> {};
  }

  @Override
  public void onPublished(Runnable callback) {
    // A digest is never published.
  }
}
