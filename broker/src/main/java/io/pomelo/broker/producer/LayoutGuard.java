package io.pomelo.broker.producer;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.UnconfirmedSeal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the open queues that must not accept the records of a batch. Both causes are rare. */
final class LayoutGuard {
  private static final int MAX_CACHED_GENERATIONS = 64;

  /** Whether a queue accepts a record. */
  enum Verdict {
    ACCEPTED,
    /**
     * The producer meant an earlier queue with this id: a deleted one, or one lost in a restore.
     */
    ID_REUSED,
    /** The queue's predecessor may still accept the key. */
    SEAL_UNCONFIRMED
  }

  private final BrokerContext context;
  private @Nullable UnconfirmedSeal seal;
  private long firstUnknownVersion;
  private boolean mayUseLostLayout;

  /** The results of {@link ClusterMetadata#isOfUnknownGeneration} in one metadata version. */
  private final Map<Long, Boolean> isUnknownByGeneration = new HashMap<>();

  private long cachedMetadataVersion;

  /** Topics whose layout is older need no check. */
  private long minLayoutVersion;

  LayoutGuard(BrokerContext context) {
    this.context = context;
  }

  /**
   * {@code requiredVersion} is the newest version that opened a queue of the batch, or 0 if the
   * producer does not state it.
   */
  void beginBatch(ClusterMetadata metadata, long requiredVersion) {
    seal = metadata.getUnconfirmedSeal();
    mayUseLostLayout =
        context.log().getFormatVersion() >= FormatVersion.V3
            && RestoreGeneration.getGeneration(requiredVersion)
                < RestoreGeneration.getGeneration(metadata.getVersion());
    firstUnknownVersion =
        context.log().getFormatVersion() < FormatVersion.V2
            ? Long.MAX_VALUE
            : requiredVersion == 0 ? RestoreGeneration.getFirstValue(1) : requiredVersion + 1;
    if (mayUseLostLayout && isOfUnknownGeneration(metadata, requiredVersion)) {
      firstUnknownVersion = 0;
    }
    minLayoutVersion =
        seal == null ? firstUnknownVersion : Math.min(firstUnknownVersion, seal.version());
  }

  private boolean isOfUnknownGeneration(ClusterMetadata metadata, long requiredVersion) {
    if (cachedMetadataVersion != metadata.getVersion()
        || isUnknownByGeneration.size() >= MAX_CACHED_GENERATIONS) {
      cachedMetadataVersion = metadata.getVersion();
      isUnknownByGeneration.clear();
    }
    return isUnknownByGeneration.computeIfAbsent(
        RestoreGeneration.getGeneration(requiredVersion),
        _ -> metadata.isOfUnknownGeneration(requiredVersion));
  }

  /** Returns whether a restore may have removed queues of the batch, and kept their topic. */
  boolean mayUseLostLayout() {
    return mayUseLostLayout;
  }

  Verdict checkQueue(TopicMetadata topic, int queueId) {
    if (topic.layoutVersion() >= minLayoutVersion) {
      for (QueueRange range : topic.queueRanges()) {
        if (range.groupId() == context.groupId()
            && queueId >= range.firstQueueId()
            && queueId < range.getEndQueueId()) {
          if (range.openedVersion() >= firstUnknownVersion) {
            return Verdict.ID_REUSED;
          }
          if (seal != null && seal.blocksRange(topic, range)) {
            return Verdict.SEAL_UNCONFIRMED;
          }
        }
      }
    }
    return Verdict.ACCEPTED;
  }
}
