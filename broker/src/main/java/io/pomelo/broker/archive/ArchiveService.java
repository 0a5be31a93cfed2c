package io.pomelo.broker.archive;

import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.StoreConnection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a group's old messages in an object store. The leader uploads them and logs the result, and
 * only then does each replica free them. Nothing that an acknowledgement, a live delivery or a
 * timer needs is in the store.
 */
public final class ArchiveService implements BrokerComponent {
  static final String NO_STORE_MESSAGE =
      "the group has history in an object store, but this node has no object-store setting";

  /** {@code position} is valid for one version of a topic. */
  private record SizeCutoff(long topicVersion, long position) {}

  private final BrokerContext context;
  private final QueueTable queues;
  private final Supplier<UploadPolicy.DiskSample> disk;
  private final ArchiveState state;
  private final @Nullable StoreClient client;
  private final ArchiveReads reads;
  private final StoreMetrics metrics = new StoreMetrics();
  private final Map<Integer, SizeCutoff> sizeCutoffsByTopicId = new TreeMap<>();
  private final Set<Integer> searchedTopicIds = new HashSet<>();
  private long checkedMetadataVersion = -1;
  private boolean hasSealedQueues;

  /** Present while this replica leads, if it has a store. */
  private @Nullable ArchiveLeader leader;

  /** {@code connection} is null if the node has no object store. */
  public ArchiveService(
      BrokerContext context,
      Checkpoint checkpoint,
      QueueTable queues,
      @Nullable StoreConnection connection,
      Supplier<UploadPolicy.DiskSample> disk) {
    this.context = context;
    this.queues = queues;
    this.disk = disk;
    state = new ArchiveState(context, checkpoint, queues);
    client = connection == null ? null : new StoreClient(context, connection, metrics);
    reads = new ArchiveReads(context, state, queues.getIndexStore().getArchivedRows(), client);
    queues.getIndexStore().setArchive(reads);
    queues
        .getListeners()
        .addDeletionListener(
            topic -> {
              sizeCutoffsByTopicId.remove(topic.topicId());
              if (leader != null) {
                leader.hastenSweep();
              }
            });
  }

  /** Returns whether uploads free the disk, so that no message may expire for its space. */
  public boolean isInUse() {
    return !state.getManifest().entries().isEmpty() || (client != null && canUpload());
  }

  /** Returns the store that a new member of the group must have, or null if it needs none. */
  public @Nullable UUID findStoreIdInUse() {
    return isInUse() ? state.getStoreId() : null;
  }

  /** See {@link FileId#ownerId}. */
  public long getOwnerId() {
    return state.getOwnerId();
  }

  /** Returns whether a leader has ever used an object store. */
  public boolean wasOpened() {
    return state.getStoreId() != null;
  }

  /** Returns, on the leader, whether the store has objects of this group that no backup keeps. */
  public boolean hasUndeletedObjects() {
    return leader != null
        && (!state.getManifest().entries().isEmpty() || leader.isDeletionPending());
  }

  public Manifest getManifest() {
    return state.getManifest();
  }

  /** Returns the size of each topic's records that have ever been uploaded. It never changes. */
  public Map<Integer, Long> getTotalBytesByTopicId() {
    return state.getTotalBytesByTopicId();
  }

  /**
   * Searches, in the background, how far {@code topic} may expire to lose at most the first {@code
   * totalBytes} that it has uploaded.
   */
  public void requestSizeCutoff(TopicMetadata topic, long totalBytes) {
    int topicId = topic.topicId();
    if (searchedTopicIds.add(topicId)) {
      reads.startRead(
          (reader, manifest) -> reader.findPositionBySize(manifest, topicId, totalBytes),
          position -> {
            searchedTopicIds.remove(topicId);
            if (queues.findTopicById(topicId) != null) {
              sizeCutoffsByTopicId.put(topicId, new SizeCutoff(topic.version(), position));
            }
          },
          // The next measurement asks again.
          _ -> searchedTopicIds.remove(topicId));
    }
  }

  /** Passes the results of {@link #requestSizeCutoff} by topic id, unless the topic has changed. */
  public void visitSizeCutoffs(BiConsumer<Integer, Long> visitor) {
    sizeCutoffsByTopicId.forEach(
        (topicId, cutoff) -> {
          TopicMetadata topic = queues.findTopicById(topicId);
          if (topic != null && topic.version() == cutoff.topicVersion() && cutoff.position() > 0) {
            visitor.accept(topicId, cutoff.position());
          }
        });
  }

  /** Returns why this replica cannot upload, or null. */
  public @Nullable String findUploadFailure() {
    if (client == null) {
      return isInUse() ? NO_STORE_MESSAGE : null;
    }
    ObjectStoreException failure = client.getCheckFailure();
    if (failure != null) {
      return failure.getMessage();
    }
    String stall = client.findStall();
    return stall != null || leader == null ? stall : leader.getUploadFailure();
  }

  @Override
  public void poll() {
    reads.poll();
    if (client == null || queues.getExclusion().isExcluded()) {
      return;
    }
    client.checkMarkerIfDue(
        queues.getMetadata().getClusterId(),
        () -> state.findRequiredStoreId(client.getLocation(), context.clock().getWallTimeMs()));
    if (leader != null && canUpload()) {
      leader.poll();
    }
  }

  @Override
  public void onLeadershipGained() {
    leader = client == null ? null : new ArchiveLeader(context, queues, state, client, disk);
  }

  @Override
  public void onLeadershipLost() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  @Override
  public void collectHealthIssues(List<HealthIssue> issues) {
    Stream.of(
            findUploadFailure(),
            leader == null ? null : leader.findDeletionFailure(),
            reads.findDamage())
        .flatMap(Stream::ofNullable)
        .distinct()
        .forEach(
            cause ->
                issues.add(
                    new HealthIssue(
                        HealthCause.OBJECT_STORE_FAILING, "Object storage fails: " + cause)));
  }

  @Override
  public void collectMetrics(List<MetricSample> samples) {
    metrics.collectMetrics(samples);
    if (context.log().isLeader()) {
      samples.add(MetricSample.ofCount(Metric.ARCHIVED_BYTES, state.getManifest().countBytes()));
      samples.add(
          MetricSample.ofCount(
              Metric.UPLOAD_LAG_BYTES, leader == null ? 0 : leader.computeLagBytes()));
    }
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    state.captureCheckpoint(builder);
  }

  @Override
  public void close() {
    onLeadershipLost();
    if (client != null) {
      client.close();
    }
  }

  /** A merge of the sealed queues of release 0.3.0 refers to old records in the log. */
  private boolean canUpload() {
    ClusterMetadata metadata = queues.getMetadata();
    if (checkedMetadataVersion != metadata.getVersion()) {
      checkedMetadataVersion = metadata.getVersion();
      hasSealedQueues = metadata.streamTopics().anyMatch(topic -> !topic.sealedRanges().isEmpty());
    }
    return context.log().getFormatVersion() >= FormatVersion.V4
        && metadata.getShards().isEnabled()
        && !hasSealedQueues;
  }
}
