package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.StoredCredential;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable version of a cluster's metadata. Successive versions share their unchanged topics.
 *
 * <p>Each topic records the version of its last change, and the newest deletions leave tombstones,
 * so any copy can compute a delta for an older copy.
 *
 * <p>A copy can {@linkplain #applyMove apply a pending move} before the controller publishes its
 * handover. It keeps its version, and the updates that it sends describe the published state.
 */
public final class ClusterMetadata implements Encodable {
  /** Version 0: the state before any metadata is known. It accepts an image of any cluster. */
  public static final ClusterMetadata EMPTY = createEmpty(DecodedTopicTable.EMPTY);

  /** Like {@link #EMPTY}, but its successors decode only the topics that are used. */
  public static final ClusterMetadata EMPTY_FOR_CLIENT = createEmpty(EncodedTopicTable.EMPTY);

  /** A copy that has missed more deletions than this receives a full image. */
  static final int MAX_TOMBSTONES = 128;

  private final UUID clusterId;
  private final long version;
  private final long historyStartVersion;
  private final Topology topology;
  private final CredentialTable credentials;
  private final List<TopicTombstone> tombstones;
  private final TopicTable topics;
  private final @Nullable UnconfirmedSeal unconfirmedSeal;
  private final TopicAttributes attributes;
  private final ShardTable shards;
  private final SubscriptionTable subscriptions;

  /** Null unless this copy has applied pending moves. */
  private final @Nullable AppliedMoves appliedMoves;

  private record AppliedMoves(ClusterMetadata published, List<Long> moveIds) {}

  private ClusterMetadata(
      UUID clusterId,
      long version,
      long historyStartVersion,
      Topology topology,
      CredentialTable credentials,
      List<TopicTombstone> tombstones,
      TopicTable topics,
      @Nullable UnconfirmedSeal unconfirmedSeal,
      TopicAttributes attributes,
      ShardTable shards,
      SubscriptionTable subscriptions,
      @Nullable AppliedMoves appliedMoves) {
    int excessCount = Math.max(0, tombstones.size() - MAX_TOMBSTONES);
    this.clusterId = clusterId;
    this.version = version;
    this.historyStartVersion =
        excessCount == 0 ? historyStartVersion : tombstones.get(excessCount - 1).version();
    this.topology = topology;
    this.credentials = credentials;
    this.tombstones = List.copyOf(tombstones.subList(excessCount, tombstones.size()));
    this.topics = topics;
    this.unconfirmedSeal = unconfirmedSeal;
    this.attributes = attributes;
    this.shards = shards;
    this.subscriptions = subscriptions;
    this.appliedMoves = appliedMoves;
  }

  private static ClusterMetadata createEmpty(TopicTable topics) {
    return new ClusterMetadata(
        new UUID(0, 0),
        0,
        0,
        new Topology(0, List.of(), List.of(), List.of()),
        CredentialTable.EMPTY,
        List.of(),
        topics,
        null,
        TopicAttributes.EMPTY,
        ShardTable.EMPTY,
        SubscriptionTable.EMPTY,
        null);
  }

  /** Returns version 1: no topics, and the routing hashes divided equally among the groups. */
  public static ClusterMetadata createInitial(
      UUID clusterId, List<NodeMetadata> nodes, List<Integer> controllerNodeIds) {

    return new ClusterMetadata(
        clusterId,
        1,
        0,
        Topology.createInitial(nodes, controllerNodeIds),
        CredentialTable.EMPTY,
        List.of(),
        DecodedTopicTable.EMPTY,
        null,
        TopicAttributes.EMPTY,
        ShardTable.EMPTY,
        SubscriptionTable.EMPTY,
        null);
  }

  public static ClusterMetadata decode(ByteBuf source) {
    MetadataUpdate image = MetadataUpdate.decode(source);
    return EMPTY.applyUpdate(image).applyMoves(image.handedOverMoveIds());
  }

  /**
   * Writes a full image, with the applied moves. Equal versions of one cluster have the same topics
   * in the same order.
   */
  @Override
  public void encode(ByteBuf target) {
    getUpdateSince(0).encode(target);
  }

  public UUID getClusterId() {
    return clusterId;
  }

  public long getVersion() {
    return version;
  }

  public Topology getTopology() {
    return topology;
  }

  /** Returns an empty table in a client's copy. */
  public CredentialTable getCredentials() {
    return credentials;
  }

  public @Nullable UnconfirmedSeal getUnconfirmedSeal() {
    return unconfirmedSeal;
  }

  public TopicAttributes getAttributes() {
    return attributes;
  }

  public SettingTable getSettings() {
    return new SettingTable(
        attributes.version(), attributes.getValues(SettingTable.ATTRIBUTE_OWNER));
  }

  public ShardTable getShards() {
    return shards;
  }

  /** Returns a table without meaning in a client's copy. */
  public SubscriptionTable getSubscriptions() {
    return subscriptions;
  }

  /** Returns this version as the controller has published it, without {@link #applyMove}. */
  public ClusterMetadata getPublished() {
    return appliedMoves == null ? this : appliedMoves.published();
  }

  /** Returns the moves that this copy has applied, and whose handover is not yet published. */
  public List<Long> getAppliedMoveIds() {
    return appliedMoves == null ? List.of() : appliedMoves.moveIds();
  }

  /**
   * Returns a copy of the same version in which the target of a pending move owns its shard, or
   * this instance if there is no such move. Later updates keep that effect for as long as they list
   * the move as pending. If they drop it without a handover, the source is the owner again.
   */
  public ClusterMetadata applyMove(long moveId) {
    ShardMove move = shards.findMove(moveId);
    if (move == null || !move.isPending()) {
      return this;
    }
    return withLayout(
        topics.applyChanges(new HashMap<>(LayoutEditor.moveTopics(move, topics::peekTopic))),
        LayoutEditor.handOverShard(shards, move),
        new AppliedMoves(
            getPublished(),
            Stream.concat(getAppliedMoveIds().stream(), Stream.of(moveId)).sorted().toList()));
  }

  /** Calls {@link #applyMove} for each of {@code moveIds}. */
  public ClusterMetadata applyMoves(List<Long> moveIds) {
    ClusterMetadata result = this;
    for (long moveId : moveIds) {
      result = result.applyMove(moveId);
    }
    return result;
  }

  /**
   * Returns whether the partial {@code image} differs from this partial copy only in its topics.
   * During a move, each also has only a part of the mappings.
   */
  public boolean canMergeImage(MetadataUpdate image) {
    return image.version() == version
        && image.clusterId().equals(clusterId)
        && getPublished().shards.moves().isEmpty();
  }

  /** Adds the topics of an {@code image} that {@link #canMergeImage} accepts. */
  public ClusterMetadata mergeImage(MetadataUpdate image) {
    Map<String, @Nullable TopicMetadata> changes = new HashMap<>();
    image.topics().forEach(topic -> changes.put(topic.name(), topic));
    return withLayout(topics.applyChanges(changes), shards, null);
  }

  private ClusterMetadata withLayout(
      TopicTable newTopics, ShardTable newShards, @Nullable AppliedMoves newAppliedMoves) {
    return new ClusterMetadata(
        clusterId,
        version,
        historyStartVersion,
        topology,
        credentials,
        tombstones,
        newTopics,
        unconfirmedSeal,
        attributes,
        newShards,
        subscriptions,
        newAppliedMoves);
  }

  public List<NodeMetadata> getNodes() {
    return topology.nodes();
  }

  public @Nullable NodeMetadata findNode(int nodeId) {
    return topology.findNode(nodeId);
  }

  /** Returns a new list of the nodes that replicate group {@code groupId}. */
  public List<NodeMetadata> listGroupNodes(int groupId) {
    return topology.listGroupNodes(groupId);
  }

  /** Returns the groups in ascending order of id. */
  public List<GroupMetadata> getGroups() {
    return topology.groups();
  }

  public List<Integer> getControllerNodeIds() {
    return topology.controllerNodeIds();
  }

  public @Nullable TopicMetadata findTopic(String name) {
    return topics.findTopic(name);
  }

  /** Returns the topic {@code name}, or throws {@link ErrorCode#TOPIC_NOT_FOUND}. */
  public TopicMetadata getTopic(String name) {
    TopicMetadata topic = topics.findTopic(name);
    if (topic == null) {
      throw new PomeloException(ErrorCode.TOPIC_NOT_FOUND, "topic '" + name + "' does not exist");
    }
    return topic;
  }

  /** Returns false if the tombstones are complete, and none has {@code name}. */
  public boolean mayHaveDeletedTopic(String name) {
    return historyStartVersion > 0
        || tombstones.stream().anyMatch(tombstone -> tombstone.name().equals(name));
  }

  public int getTopicCount() {
    return topics.getTopicCount();
  }

  /** Returns the topics in no particular order. */
  public Stream<TopicMetadata> streamTopics() {
    return topics.getAllTopics().stream();
  }

  /**
   * Returns at least the topics that have been looked up in this instance, in no particular order.
   */
  public Stream<TopicMetadata> streamUsedTopics() {
    return topics.getUsedTopics().stream();
  }

  /**
   * Returns whether {@code layoutVersion} is of an earlier restore generation from which no queue
   * remains. That includes a generation which a later restore has discarded, and whose ids name
   * other queues here. It may visit every range.
   */
  public boolean isOfUnknownGeneration(long layoutVersion) {
    long generation = RestoreGeneration.getGeneration(layoutVersion);
    LongPredicate isSameGeneration = other -> RestoreGeneration.getGeneration(other) == generation;
    return generation > 0
        && generation < RestoreGeneration.getGeneration(version)
        && streamTopics()
            .noneMatch(
                topic ->
                    isSameGeneration.test(topic.layoutVersion())
                        || topic.listAllRanges().stream()
                            .mapToLong(QueueRange::openedVersion)
                            .anyMatch(isSameGeneration));
  }

  /** Returns a new list of all topics, by name. */
  public List<TopicMetadata> listTopics() {
    return listTopicsChangedAfter(0);
  }

  /** Returns a new list of the topics whose settings or ranges have changed, by name. */
  public List<TopicMetadata> listTopicsChangedAfter(long baseVersion) {
    return listTopics(topic -> isChangedAfter(topic, baseVersion));
  }

  /**
   * Returns a new list, by name, of the topics that may differ from those of an earlier copy,
   * through updates or applied moves.
   */
  public List<TopicMetadata> listTopicsChangedSince(ClusterMetadata previous) {
    Set<String> movedNames = new HashSet<>();
    collectMovedTopics(previous, movedNames);
    previous.collectMovedTopics(this, movedNames);
    return listTopics(
        topic -> isChangedAfter(topic, previous.version) || movedNames.contains(topic.name()));
  }

  /** Adds the topics of the moves that this copy has applied and {@code other} has not. */
  private void collectMovedTopics(ClusterMetadata other, Set<String> names) {
    for (ShardMove move : shards.moves()) {
      if (getAppliedMoveIds().contains(move.moveId())
          && !other.getAppliedMoveIds().contains(move.moveId())) {
        names.addAll(move.listTopicNames());
      }
    }
  }

  private static boolean isChangedAfter(TopicMetadata topic, long baseVersion) {
    return Math.max(topic.version(), topic.layoutVersion()) > baseVersion;
  }

  private List<TopicMetadata> listTopics(Predicate<TopicMetadata> filter) {
    return topics.getAllTopics().stream()
        .filter(filter)
        .sorted(Comparator.comparing(TopicMetadata::name))
        .toList();
  }

  /**
   * Returns the update that brings a copy of {@code knownVersion} to this version. It is empty if
   * the copy is not older, and a full image if the copy predates the retained tombstones.
   */
  public MetadataUpdate getUpdateSince(long knownVersion) {
    return getUpdateFor(Principal.NODE, knownVersion);
  }

  /**
   * Like {@link #getUpdateSince}, for a response: only a node receives the credentials, and only a
   * recipient that may be one receives the subscriptions.
   */
  public MetadataUpdate getUpdateFor(Principal recipient, long knownVersion) {
    return getUpdateFor(recipient, knownVersion, recipient.isTrusted());
  }

  MetadataUpdate getUpdateFor(Principal recipient, long knownVersion, boolean needsSubscriptions) {
    long baseVersion = knownVersion < historyStartVersion ? 0 : Math.min(knownVersion, version);
    List<TopicMetadata> changedTopics = getPublished().listTopicsChangedAfter(baseVersion);
    boolean hasSubscriptions = needsSubscriptions && subscriptions.version() > baseVersion;
    return new MetadataUpdate(
        clusterId,
        baseVersion,
        version,
        Math.max(baseVersion, historyStartVersion),
        topology.version() > baseVersion
                || unconfirmedSeal != null
                || attributes.version() > baseVersion
                || shards.version() > baseVersion
                || appliedMoves != null
                || hasSubscriptions
                || MetadataUpdate.needsShardIds(changedTopics)
                || MetadataUpdate.hasMinRetention(changedTopics)
            ? topology
            : null,
        recipient.isNode() && credentials.version() > baseVersion ? credentials : null,
        tombstones.stream().filter(tombstone -> tombstone.version() > baseVersion).toList(),
        changedTopics.stream().filter(topic -> topic.version() > baseVersion).toList(),
        changedTopics.stream()
            .filter(topic -> topic.version() <= baseVersion)
            .map(topic -> topic.getLayoutChangeSince(baseVersion))
            .toList(),
        unconfirmedSeal,
        attributes.version() > baseVersion ? attributes : null,
        shards.version() > baseVersion ? getPublished().shards : null,
        getAppliedMoveIds(),
        hasSubscriptions ? subscriptions.getChangesSince(baseVersion) : null,
        null);
  }

  /** Shortens {@code update}, which leads from {@code base} to this version, by a patch. */
  MetadataUpdate addLayoutPatch(MetadataUpdate update, ClusterMetadata base) {
    return update.baseVersion() != base.version
        ? update
        : update.withPatch(
            LayoutPatch.compute(
                base.topics,
                base.shards,
                update.topics(),
                getPublished().shards,
                base.topology,
                topology));
  }

  /**
   * Returns the metadata after {@code update}. Returns this same instance if the update is not
   * newer, does not start at this version, or describes another cluster.
   */
  public ClusterMetadata applyUpdate(MetadataUpdate update) {
    if (update.version() <= version
        || !update.startsAt(version)
        || (version > 0 && !update.clusterId().equals(clusterId))) {
      return this;
    }
    if (appliedMoves != null) {
      return appliedMoves.published().applyUpdate(update).applyMoves(appliedMoves.moveIds());
    }
    ClusterMetadata base = update.isFullImage() ? EMPTY : this;
    TopicTable baseTopics = update.isFullImage() ? topics.createEmpty() : topics;
    Map<String, @Nullable TopicMetadata> changes = new HashMap<>();
    List<TopicTombstone> newTombstones = new ArrayList<>(base.tombstones);
    SubscriptionTable newSubscriptions = base.subscriptions;
    for (TopicTombstone tombstone : update.tombstones()) {
      if (tombstone.version() > base.version) {
        TopicMetadata deleted = baseTopics.peekTopic(tombstone.name());
        if (deleted != null) {
          newSubscriptions = newSubscriptions.removeTopic(deleted.topicId());
        }
        changes.put(tombstone.name(), null);
        newTombstones.add(tombstone);
      }
    }
    update.topics().forEach(topic -> changes.put(topic.name(), topic));
    ShardTable newShards = Objects.requireNonNullElse(update.shards(), base.shards);
    Topology newTopology = Objects.requireNonNullElse(update.topology(), topology);
    if (update.layoutPatch() != null) {
      newTopology = update.layoutPatch().applyTo(newTopology);
      LayoutPatch.Layout layout = update.layoutPatch().applyTo(baseTopics, base.shards);
      changes.putAll(layout.changedTopics());
      newShards = layout.shards();
    }
    for (LayoutChange change : update.layoutChanges()) {
      String name = change.topicName();
      TopicMetadata topic =
          changes.containsKey(name) ? changes.get(name) : baseTopics.peekTopic(name);
      if (topic != null) {
        changes.put(name, topic.applyLayoutChange(change));
      }
    }
    return new ClusterMetadata(
        update.clusterId(),
        update.version(),
        update.isFullImage() ? update.historyStartVersion() : historyStartVersion,
        newTopology,
        Objects.requireNonNullElse(update.credentials(), credentials),
        newTombstones,
        baseTopics.applyChanges(changes),
        update.unconfirmedSeal(),
        Objects.requireNonNullElse(update.attributes(), base.attributes),
        newShards,
        update.subscriptions() == null
            ? newSubscriptions
            : newSubscriptions.applyChanges(update.subscriptions(), update.baseVersion()),
        null);
  }

  /** Returns the next version, in which the topic {@code name} is created with these queues. */
  public ClusterMetadata createTopic(
      int topicId, String name, TopicConfig config, List<QueueRange> queueRanges) {
    return applyChange(
        List.of(),
        List.of(new TopicMetadata(topicId, name, config, version + 1, version + 1, queueRanges)));
  }

  /** Returns the next version, in which the existing topic {@code name} has {@code config}. */
  public ClusterMetadata alterTopic(String name, TopicConfig config) {
    TopicMetadata topic = getTopic(name);
    return applyChange(
        List.of(),
        List.of(
            new TopicMetadata(
                topic.topicId(),
                name,
                config,
                version + 1,
                topic.layoutVersion(),
                topic.queueRanges(),
                topic.sealedRanges(),
                topic.retiredNumbers())));
  }

  /** Returns the next version, with the settings and attributes of {@code request}. */
  public ClusterMetadata alterTopic(AlterTopicRequest request, int formatVersion) {
    String name = request.name();
    Map<String, String> changes = new HashMap<>(request.attributes());
    if (request.keepsAttributes() && formatVersion >= FormatVersion.V3) {
      changes.keySet().removeAll(attributes.getValues(name).keySet());
    }
    return alterTopic(name, request.overrideSettings(getTopic(name).config()))
        .withAttributes(attributes.changeValues(name, changes, version + 1));
  }

  /** Returns the next version, with {@code changedTopics} and {@code newShards}. */
  ClusterMetadata changeLayout(List<TopicMetadata> changedTopics, ShardTable newShards) {
    return applyChange(List.of(), changedTopics).withShards(newShards);
  }

  private ClusterMetadata withShards(ShardTable newShards) {
    return newShards.equals(shards)
        ? this
        : new ClusterMetadata(
            clusterId,
            version,
            historyStartVersion,
            topology,
            credentials,
            tombstones,
            topics,
            unconfirmedSeal,
            attributes,
            newShards.withVersion(version),
            subscriptions,
            null);
  }

  private ClusterMetadata withAttributes(TopicAttributes newAttributes) {
    return new ClusterMetadata(
        clusterId,
        version,
        historyStartVersion,
        topology,
        credentials,
        tombstones,
        topics,
        unconfirmedSeal,
        newAttributes,
        shards,
        subscriptions,
        null);
  }

  /** Returns the next version, for which {@code changes} were created. */
  public ClusterMetadata changeLayouts(List<LayoutChange> changes) {
    return applyChange(List.of(), List.of(), changes, unconfirmedSeal);
  }

  /** Returns the next version, which lacks the sealed ranges that match {@code filter}. */
  public ClusterMetadata removeSealedRanges(Predicate<QueueRange> filter) {
    return applyChange(
        List.of(),
        listTopics().stream()
            .filter(topic -> topic.sealedRanges().stream().anyMatch(filter))
            .map(topic -> removeSealedRanges(topic, filter))
            .toList());
  }

  private TopicMetadata removeSealedRanges(TopicMetadata topic, Predicate<QueueRange> filter) {
    TopicMetadata remaining =
        topic.withAllRanges(
            version + 1,
            version + 1,
            topic.listAllRanges().stream()
                .filter(range -> !range.isSealed() || !filter.test(range))
                .toList());
    // Release 0.3 cannot decode retired numbers, and never splits a sealed queue.
    return shards.isEnabled() ? remaining.retireNumbersOf(topic) : remaining;
  }

  /** Returns the next version, in which the existing topic {@code name} is deleted. */
  public ClusterMetadata deleteTopic(String name) {
    int topicId = getTopic(name).topicId();
    ShardTable remaining = shards.filterMappings(mapping -> mapping.topicId() != topicId);
    for (Shard shard : shards.shards()) {
      if (shard.topicId() == topicId) {
        remaining = remaining.withoutShard(shard.shardId());
      }
    }
    return applyChange(List.of(new TopicTombstone(name, version + 1)), List.of())
        .withShards(remaining)
        .withAttributes(attributes.replaceValues(name, Map.of(), version + 1));
  }

  /** Returns the next version, which has these nodes, groups and controller members. */
  public ClusterMetadata changeTopology(
      List<NodeMetadata> nodes, List<GroupMetadata> groups, List<Integer> controllerNodeIds) {
    return new ClusterMetadata(
        clusterId,
        version + 1,
        historyStartVersion,
        new Topology(version + 1, nodes, groups, controllerNodeIds),
        credentials,
        tombstones,
        topics,
        unconfirmedSeal,
        attributes,
        shards,
        subscriptions,
        null);
  }

  /** Returns the next version, with the settings of {@code request}, or throws INVALID_ARGUMENT. */
  public ClusterMetadata changeSettings(ChangeSettingsRequest request) {
    return changeLayouts(List.of())
        .withAttributes(
            attributes.changeValues(
                SettingTable.ATTRIBUTE_OWNER,
                request.normalizeValues().valuesByKey(),
                version + 1));
  }

  /**
   * Returns the next version, which has exactly these {@linkplain AnnouncedQueues#formatValue
   * announcements}, or throws LIMIT_EXCEEDED.
   */
  public ClusterMetadata replaceAnnouncements(Map<String, String> valuesByTopic) {
    Map<String, String> existing = new HashMap<>(valuesByTopic);
    existing.keySet().removeIf(name -> findTopic(name) == null);
    return changeLayouts(List.of())
        .withAttributes(
            attributes.replaceAttribute(AnnouncedQueues.ATTRIBUTE, existing, version + 1));
  }

  /** Returns the next version, which has exactly {@code newCredentials}. */
  public ClusterMetadata changeCredentials(List<StoredCredential> newCredentials) {
    return new ClusterMetadata(
        clusterId,
        version + 1,
        historyStartVersion,
        topology,
        new CredentialTable(version + 1, newCredentials),
        tombstones,
        topics,
        unconfirmedSeal,
        attributes,
        shards,
        subscriptions,
        null);
  }

  /** Returns a copy with {@code newSubscriptions}, whose version must be this one or the next. */
  public ClusterMetadata changeSubscriptions(SubscriptionTable newSubscriptions) {
    return new ClusterMetadata(
        clusterId,
        newSubscriptions.version(),
        historyStartVersion,
        topology,
        credentials,
        tombstones,
        topics,
        unconfirmedSeal,
        attributes,
        shards,
        newSubscriptions,
        null);
  }

  /** Returns the next version, which has {@code seal} as its unconfirmed one. */
  public ClusterMetadata changeUnconfirmedSeal(@Nullable UnconfirmedSeal seal) {
    return applyChange(List.of(), List.of(), List.of(), seal);
  }

  /**
   * Returns the same content as {@code newVersion}, of which every older copy gets a full image.
   */
  public ClusterMetadata skipToVersion(long newVersion) {
    return new ClusterMetadata(
        clusterId,
        newVersion,
        newVersion,
        topology,
        credentials,
        List.of(),
        topics,
        unconfirmedSeal,
        attributes,
        shards,
        subscriptions,
        null);
  }

  private ClusterMetadata applyChange(List<TopicTombstone> deleted, List<TopicMetadata> changed) {
    return applyChange(deleted, changed, List.of(), unconfirmedSeal);
  }

  private ClusterMetadata applyChange(
      List<TopicTombstone> deleted,
      List<TopicMetadata> changed,
      List<LayoutChange> layoutChanges,
      @Nullable UnconfirmedSeal seal) {
    return applyUpdate(
        new MetadataUpdate(
            clusterId,
            version,
            version + 1,
            version,
            topology,
            null,
            deleted,
            changed,
            layoutChanges,
            seal,
            null,
            null,
            List.of(),
            null,
            null));
  }
}
