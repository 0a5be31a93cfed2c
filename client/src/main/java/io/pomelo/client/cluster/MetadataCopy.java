package io.pomelo.client.cluster;

import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.TopicSelection;
import io.pomelo.protocol.metadata.WatchMetadataRequest;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The client's metadata, and the topics that it must cover. A copy <i>covers</i> a name if it has
 * that topic or shows that the topic does not exist. The version never falls and a covered name
 * stays covered, because producers and consumers read a missing topic as a deleted one.
 */
final class MetadataCopy {
  /** The coverage of a copy with all topics. A lower coverage counts the first used names. */
  private static final int ALL_TOPICS = Integer.MAX_VALUE;

  /**
   * A response, with the coverage that its request has asked for.
   *
   * @param omittedCount the first names that the request left out, because the copy covered them
   */
  record CoveringUpdate(MetadataUpdate update, int coverage, int omittedCount) {}

  /** In order of first use. */
  private final Map<String, Integer> coveragesByName = new LinkedHashMap<>();

  private volatile ClusterMetadata metadata = ClusterMetadata.EMPTY_FOR_CLIENT;
  private volatile boolean needsAllTopics = true;
  private int coverage;

  /** Whether the last two partial images could have been merged, so that the next probably can. */
  private boolean isVersionStable;

  /** Any thread may call this. */
  ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Any thread may call this. */
  void setNeedsAllTopics(boolean needsAllTopics) {
    this.needsAllTopics = needsAllTopics;
  }

  /** Includes {@code names} in later requests, and returns the coverage that they need. */
  int useTopics(Collection<String> names) {
    if (needsAllTopics || coverage == ALL_TOPICS) {
      return ALL_TOPICS;
    }
    int requiredCoverage = 0;
    for (String name : names) {
      coveragesByName.putIfAbsent(name, coveragesByName.size() + 1);
      requiredCoverage = Math.max(requiredCoverage, coveragesByName.get(name));
    }
    return requiredCoverage;
  }

  boolean hasCoverage(int requiredCoverage) {
    return coverage >= requiredCoverage;
  }

  Call<CoveringUpdate> createBrokerCall() {
    return createCall(
        FrameType.GET_METADATA,
        (version, selection) ->
            new GetMetadataRequest(version, selection, metadata.getShards().isEnabled()));
  }

  /**
   * Like {@link #createBrokerCall}, but asks only for the names that the copy lacks if their topics
   * can probably be merged into it. Otherwise each further name would load all used topics again.
   */
  Call<CoveringUpdate> createLookupCall() {
    int nameCount = coveragesByName.size();
    int omittedCount = coverage;
    if (!isVersionStable || !canSelectTopics() || omittedCount == nameCount) {
      return createBrokerCall();
    }
    List<String> names = coveragesByName.keySet().stream().skip(omittedCount).toList();
    return new Call<>(
        FrameType.GET_METADATA,
        new GetMetadataRequest(0, new TopicSelection(0, names)),
        body -> new CoveringUpdate(MetadataUpdate.decode(body), nameCount, omittedCount));
  }

  Call<CoveringUpdate> createControllerCall() {
    return createCall(
        FrameType.WATCH_METADATA,
        (version, selection) ->
            new WatchMetadataRequest(metadata.getClusterId(), version, 0, selection));
  }

  /** Ignores a response that would lower the version or the coverage, or is of another cluster. */
  void applyUpdate(CoveringUpdate response) {
    MetadataUpdate update = response.update();
    isVersionStable &= response.omittedCount() == 0;
    if (coverage == ALL_TOPICS) {
      if (!TopicSelection.isPartialImage(update)) {
        metadata = metadata.applyUpdate(update);
      }
    } else if (response.omittedCount() > 0 && TopicSelection.isPartialImage(update)) {
      isVersionStable = metadata.canMergeImage(update);
      if (isVersionStable && response.coverage() > coverage) {
        metadata = metadata.mergeImage(update);
        coverage = response.coverage();
      }
    } else if (update.isFullImage()
        && update.version() >= Math.max(1, metadata.getVersion())
        && (metadata.getVersion() == 0 || update.clusterId().equals(metadata.getClusterId()))) {
      ClusterMetadata image = ClusterMetadata.EMPTY_FOR_CLIENT.applyUpdate(update);
      int imageCoverage = TopicSelection.isPartialImage(update) ? response.coverage() : ALL_TOPICS;
      if (imageCoverage >= coverage) {
        isVersionStable = metadata.canMergeImage(update);
        metadata = image.applyMoves(metadata.getAppliedMoveIds());
        coverage = imageCoverage;
      }
    }
    // A decision of an older version may have been discarded by a restore.
    if (update.version() == metadata.getVersion()
        && update.clusterId().equals(metadata.getClusterId())) {
      metadata = metadata.applyMoves(update.handedOverMoveIds());
    }
  }

  void applyMove(long moveId) {
    metadata = metadata.applyMove(moveId);
  }

  private Call<CoveringUpdate> createCall(
      FrameType type, BiFunction<Long, @Nullable TopicSelection, Encodable> bodyFactory) {
    int nameCount = coveragesByName.size();
    boolean selectsTopics = canSelectTopics();
    int requestedCoverage = selectsTopics ? nameCount : ALL_TOPICS;
    long knownVersion = hasCoverage(requestedCoverage) ? metadata.getVersion() : 0;
    return new Call<>(
        type,
        selectsTopics
            ? bodyFactory.apply(
                0L, new TopicSelection(knownVersion, List.copyOf(coveragesByName.keySet())))
            : bodyFactory.apply(knownVersion, null),
        body -> new CoveringUpdate(MetadataUpdate.decode(body), requestedCoverage, 0));
  }

  private boolean canSelectTopics() {
    return !needsAllTopics
        && coverage != ALL_TOPICS
        && coveragesByName.size() <= TopicSelection.MAX_NAME_COUNT;
  }
}
