package io.pomelo.controller.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.AddSpareRequest;
import io.pomelo.protocol.metadata.AlterTopicRequest;
import io.pomelo.protocol.metadata.ChangeCredentialRequest;
import io.pomelo.protocol.metadata.ChangeSettingsRequest;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.MetadataChangeRequest;
import io.pomelo.protocol.metadata.OperationIds;
import io.pomelo.protocol.metadata.OperationRequest;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.protocol.metadata.RemoveSpareRequest;
import io.pomelo.protocol.metadata.UpdateNodeRequest;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * The version of the last requested change of each topic name, credential name and node, and of the
 * broker groups. An attempt can arrive after its command has ended, and must not undo a later
 * command or affect a later topic of the same name. It is replicated from format version 4.
 */
public final class ChangeHistory {
  static final int MAX_SUBJECTS = 4096;

  private static final String SECTION = "change-history";

  /** Ordered by version. */
  private final SequencedMap<String, Long> versionsBySubject = new LinkedHashMap<>();

  /** No subject without an entry has changed after this version. Unused without any entry. */
  private long forgottenVersion;

  /**
   * Throws STALE_EPOCH if the subject of {@code change} may have changed after its base version.
   * That refusal is final for the operation id. Returns whether the id has a base version.
   */
  boolean checkChange(MetadataChangeRequest change, long currentVersion) {
    OptionalLong baseVersion = OperationIds.findBaseVersion(change.operationId(), currentVersion);
    if (baseVersion.isEmpty()) {
      return false;
    }
    String subject = describeSubject(change);
    long changedVersion =
        Math.max(
            versionsBySubject.isEmpty()
                ? currentVersion
                : versionsBySubject.getOrDefault(subject, forgottenVersion),
            // A restore or a promotion may have lost entries.
            RestoreGeneration.getFirstValue(RestoreGeneration.getGeneration(currentVersion)));
    if (baseVersion.getAsLong() < changedVersion) {
      throw new PomeloException(
          ErrorCode.STALE_EPOCH,
          "the request is based on metadata version %d, but %s may have changed in version %d"
              .formatted(baseVersion.getAsLong(), subject, changedVersion));
    }
    return true;
  }

  void recordChange(MetadataChangeRequest change, long previousVersion, long version) {
    if (versionsBySubject.isEmpty()) {
      forgottenVersion = previousVersion;
    }
    versionsBySubject.putLast(describeSubject(change), version);
    if (versionsBySubject.size() > MAX_SUBJECTS) {
      forgottenVersion = versionsBySubject.pollFirstEntry().getValue();
    }
  }

  private static String describeSubject(MetadataChangeRequest change) {
    return switch (change) {
      case CreateTopicRequest create -> "topic " + create.name();
      case AlterTopicRequest alter -> "topic " + alter.name();
      case RaiseQueueCountRequest raise -> "topic " + raise.name();
      case DeleteTopicRequest delete -> "topic " + delete.name();
      case ChangeCredentialRequest credential -> "credential " + credential.name();
      case UpdateNodeRequest update -> "node " + update.node().nodeId();
      case AddSpareRequest add -> "node " + add.node().nodeId();
      case RemoveSpareRequest remove -> "node " + remove.nodeId();
      case ChangeSettingsRequest _ -> "the settings";
      case OperationRequest operation -> operation.describeSubject();
      default -> "the broker groups";
    };
  }

  public void restoreCheckpoint(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      forgottenVersion = section.readLong();
      while (section.isReadable()) {
        versionsBySubject.put(Wire.readString(section), section.readLong());
      }
    }
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    if (!versionsBySubject.isEmpty()) {
      ByteBuf section = Unpooled.buffer().writeLong(forgottenVersion);
      versionsBySubject.forEach(
          (subject, version) -> {
            Wire.writeString(section, subject);
            section.writeLong(version);
          });
      builder.addSection(SECTION, section);
    }
  }
}
