package io.pomelo.controller;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.AlterTopicRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.MetadataChangeRequest;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.UpdateNodeRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;

/** The controller's replicated state: the metadata, id counters and recent operations' results. */
final class MetadataCatalog implements Encodable {
  static final int MAX_REMEMBERED_OPERATIONS = 10_000;
  static final int MAX_TOPICS = 20_000;

  private final QueuePlacer placer;
  private final SequencedMap<UUID, Long> versionsByOperationId = new LinkedHashMap<>();
  private ClusterMetadata metadata;
  private int nextTopicId;

  MetadataCatalog(ClusterMetadata initialMetadata) {
    this(initialMetadata, new QueuePlacer(), 0);
  }

  private MetadataCatalog(ClusterMetadata metadata, QueuePlacer placer, int nextTopicId) {
    this.metadata = metadata;
    this.placer = placer;
    this.nextTopicId = nextTopicId;
  }

  static MetadataCatalog decode(ByteBuf source) {
    MetadataCatalog catalog =
        new MetadataCatalog(
            ClusterMetadata.decode(source), QueuePlacer.decode(source), Wire.readVarInt(source));
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      catalog.versionsByOperationId.put(Wire.readUuid(source), Wire.readVarLong(source));
    }
    return catalog;
  }

  @Override
  public void encode(ByteBuf target) {
    metadata.encode(target);
    placer.encode(target);
    Wire.writeVarInt(target, nextTopicId);
    Wire.writeVarInt(target, versionsByOperationId.size());
    versionsByOperationId.forEach(
        (operationId, version) -> {
          Wire.writeUuid(target, operationId);
          Wire.writeVarLong(target, version);
        });
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  /**
   * Applies {@code change} unless it is a retry, and returns the first version that contains it.
   *
   * @throws PomeloException if the change is refused; the state is then unchanged
   */
  long applyChange(MetadataChangeRequest change) {
    Long originalVersion = versionsByOperationId.get(change.operationId());
    if (originalVersion != null) {
      return originalVersion;
    }
    metadata =
        switch (change) {
          case CreateTopicRequest create -> createTopic(create);
          case AlterTopicRequest alter ->
              metadata.alterTopic(
                  alter.name(), alter.overrideSettings(metadata.getTopic(alter.name()).config()));
          case DeleteTopicRequest delete -> metadata.deleteTopic(delete.name());
          case UpdateNodeRequest update -> TopologyChanges.updateNode(metadata, update.node());
        };
    versionsByOperationId.put(change.operationId(), metadata.getVersion());
    if (versionsByOperationId.size() > MAX_REMEMBERED_OPERATIONS) {
      versionsByOperationId.pollFirstEntry();
    }
    return metadata.getVersion();
  }

  private ClusterMetadata createTopic(CreateTopicRequest request) {
    if (metadata.findTopic(request.name()) != null) {
      throw new PomeloException(
          ErrorCode.TOPIC_EXISTS, "topic '" + request.name() + "' already exists");
    }
    List<TopicMetadata> topics = metadata.listTopics();
    Limits.checkLimit("cluster topic count", topics.size() + 1L, MAX_TOPICS, "topics");
    List<QueueRange> ranges =
        placer.placeQueues(nextTopicId, request.queueCount(), metadata.getGroups(), topics);
    return metadata.createTopic(nextTopicId++, request.name(), request.config(), ranges);
  }
}
