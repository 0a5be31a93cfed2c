package io.pomelo.controller.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The deletions of topics that a former owner may not have applied, so that it may still accept
 * sends. Those from below format version 5 are in no checkpoint, and no command removes them.
 */
public final class UnappliedDeletions {
  /** The body is the list of the {@code varlong} versions to remove. */
  public static final int COMMAND_TYPE = 237;

  private static final String SECTION = "unapplied-deletions";

  public record Deletion(
      long version, String topicName, List<Integer> groupIds, boolean isReplicated) {}

  private final SequencedMap<Long, Deletion> deletionsByVersion = new LinkedHashMap<>();

  public Stream<Deletion> streamDeletions() {
    return deletionsByVersion.values().stream();
  }

  public void removeDeletions(List<Long> versions) {
    versions.forEach(deletionsByVersion::remove);
  }

  void addDeletion(long version, String topicName, List<Integer> groupIds, int formatVersion) {
    deletionsByVersion.put(
        version, new Deletion(version, topicName, groupIds, formatVersion >= FormatVersion.V5));
    // The unreplicated entries are the oldest, so all replicas keep the same replicated ones.
    if (deletionsByVersion.size() > MetadataCatalog.MAX_TOPICS) {
      deletionsByVersion.pollFirstEntry();
    }
  }

  public void restoreCheckpoint(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    while (section != null && section.isReadable()) {
      addDeletion(
          section.readLong(),
          Wire.readString(section),
          Wire.readList(section, Wire::readVarInt),
          FormatVersion.V5);
    }
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    ByteBuf section = Unpooled.buffer();
    for (Deletion deletion : streamDeletions().filter(Deletion::isReplicated).toList()) {
      Wire.writeString(section.writeLong(deletion.version()), deletion.topicName());
      Wire.writeList(section, deletion.groupIds(), Wire::writeVarInt);
    }
    if (section.isReadable()) {
      builder.addSection(SECTION, section);
    }
  }
}
