package io.pomelo.server.backup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.metadata.ShardTable;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.checkpoint.CheckpointFile;
import io.pomelo.storage.log.LogPoint;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The content of one backup.
 *
 * @param timeMs everything that was acknowledged before this time is included
 * @param plan the encoded {@link BootstrapPlan}, in Base64
 * @param secured whether the cluster required credentials; null in a backup of release 0.2.0
 * @param archives by group id, the encoded {@link Manifest} of those objects, in Base64
 * @param objectsKeptUntilMs until when the cluster keeps the objects that the backup refers to;
 *     null if it refers to none, and {@link #WHILE_BACKUP_EXISTS} if it has holds
 * @param shards the encoded {@link ShardTable} just before the cut, in Base64; null up to release
 *     0.4.0
 * @param regions the encoded {@link RegionPlan}, in Base64; null up to release 0.4.0, and outside
 *     the object store
 */
public record BackupManifest(
    long timeMs,
    String plan,
    List<GroupCopy> groups,
    @Nullable Boolean secured,
    @Nullable Long objectsKeptUntilMs,
    @Nullable Map<Integer, String> archives,
    @Nullable String shards,
    @Nullable String regions) {
  public static final long WHILE_BACKUP_EXISTS = Long.MAX_VALUE;

  /** Whole entries, from the one after {@code previous} up to {@code last}. */
  public record LogChunk(String chunk, LogPoint previous, LogPoint last) {}

  /** A range of a chunk. */
  public record Extent(String chunk, int offset, int length) {}

  public record StateFile(String path, List<Extent> extents) {
    public CheckpointFile toCheckpointFile() {
      return new CheckpointFile(path, extents.stream().mapToLong(Extent::length).sum());
    }
  }

  /**
   * A checkpoint of one broker group or of the controller, read from {@code nodeId}, and its log.
   */
  public record GroupCopy(
      int groupId, int nodeId, long stateId, List<StateFile> files, List<LogChunk> log) {}

  static String encodeBase64(Encodable value) {
    ByteBuf buffer = Unpooled.buffer();
    value.encode(buffer);
    return Base64.getEncoder().encodeToString(ByteBufUtil.getBytes(buffer));
  }

  private static ByteBuf decodeBase64(String text) {
    return Unpooled.wrappedBuffer(Base64.getDecoder().decode(text));
  }

  public BootstrapPlan decodePlan() {
    return BootstrapPlan.decode(decodeBase64(plan));
  }

  /** Returns the empty table if the backup has not recorded one. */
  public ShardTable decodeShards() {
    return shards == null ? ShardTable.EMPTY : ShardTable.decode(decodeBase64(shards));
  }

  Map<Integer, Manifest> decodeArchives() {
    Map<Integer, Manifest> manifestsByGroupId = new TreeMap<>();
    if (archives != null) {
      archives.forEach(
          (groupId, archive) ->
              manifestsByGroupId.put(groupId, Manifest.decode(decodeBase64(archive))));
    }
    return manifestsByGroupId;
  }

  BackupOrigin decodeOrigin() {
    return new BackupOrigin(
        decodePlan().topology(),
        regions == null ? RegionPlan.NONE : RegionPlan.decode(decodeBase64(regions)));
  }

  public Optional<GroupCopy> findGroup(int groupId) {
    return groups.stream().filter(group -> group.groupId() == groupId).findFirst();
  }

  public Set<String> listChunks() {
    Set<String> chunks = new TreeSet<>();
    for (GroupCopy group : groups) {
      group.log().forEach(entries -> chunks.add(entries.chunk()));
      group.files().forEach(file -> file.extents().forEach(extent -> chunks.add(extent.chunk())));
    }
    return chunks;
  }
}
