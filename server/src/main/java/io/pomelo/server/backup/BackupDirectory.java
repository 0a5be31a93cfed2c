package io.pomelo.server.backup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.object.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files of one cluster's backups: immutable chunks that are named by their hash, and a manifest
 * for each backup, which is written last. Thread-safe.
 */
public final class BackupDirectory {
  /** A chunk ends with the entry or the read that takes it to this size. */
  static final int CHUNK_BYTES = 16 << 20;

  private static final FileFormat MANIFEST_FORMAT = new FileFormat("PBAK", 1);
  private static final Pattern MANIFEST_NAME = Pattern.compile("backup-([1-9]\\d{0,8})\\.manifest");
  private static final String OWNER_PREFIX = "cluster-id-";
  private static final Pattern OWNER_NAME = Pattern.compile(OWNER_PREFIX + "[-\\p{XDigit}]{36}");

  private final BackupFiles files;
  private final int chunkBytes;

  public BackupDirectory(Path path) {
    this(new LocalBackupFiles(path), CHUNK_BYTES);
  }

  /** Opens the backups in a cluster's object store. */
  public BackupDirectory(ObjectStore store) {
    this(new StoredBackupFiles(store), CHUNK_BYTES);
  }

  BackupDirectory(BackupFiles files, int chunkBytes) {
    this.files = files;
    this.chunkBytes = chunkBytes;
  }

  Closeable lockForWriting() throws IOException {
    return files.lockForWriting();
  }

  /** Returns the numbers of the complete backups, in ascending order. */
  public List<Integer> listNumbers() throws IOException {
    return files.listFiles("").stream()
        .map(MANIFEST_NAME::matcher)
        .filter(Matcher::matches)
        .map(matcher -> Integer.parseInt(matcher.group(1)))
        .sorted()
        .toList();
  }

  public BackupManifest readManifest(int number) throws IOException {
    ByteBuf payload = files.readEnvelope(formatManifestName(number), MANIFEST_FORMAT);
    if (payload == null) {
      throw new IOException(
          "the backup is incomplete: "
              + files.locateFile(formatManifestName(number))
              + " is missing");
    }
    return JsonMapper.shared().readValue(ByteBufUtil.getBytes(payload), BackupManifest.class);
  }

  /** A damaged manifest must not prevent a new backup, and verify-backup names it. */
  private Optional<BackupManifest> readManifestIfIntact(int number) throws IOException {
    try {
      return Optional.of(readManifest(number));
    } catch (CorruptionException _) {
      return Optional.empty();
    }
  }

  /** Throws if the newest backup may be that of a trial restore, and so is no safe default. */
  public void checkSingleLineage() throws IOException {
    Map<Integer, BackupManifest> newestByNumber = new LinkedHashMap<>();
    List<BackupLineage> lineages = new ArrayList<>();
    for (int number : files.isShared() ? listNumbers().reversed() : List.<Integer>of()) {
      BackupManifest manifest = readManifestIfIntact(number).orElse(null);
      if (manifest != null
          && lineages.stream()
              .noneMatch(lineage -> lineage.tryAddOrigin(manifest.decodeOrigin()))) {
        lineages.add(new BackupLineage(manifest.decodeOrigin()));
        newestByNumber.put(number, manifest);
      }
    }
    if (newestByNumber.size() > 1) {
      throw new IOException(
          this
              + " has backups of a cluster and of its restored copy; pass --backup with the newest of one: "
              + newestByNumber.entrySet().stream()
                  .map(
                      entry ->
                          "%d of %s, taken at %s"
                              .formatted(
                                  entry.getKey(),
                                  entry
                                      .getValue()
                                      .decodePlan()
                                      .topology()
                                      .nodes()
                                      .getFirst()
                                      .clientAddress(),
                                  Instant.ofEpochMilli(entry.getValue().timeMs())))
                  .collect(Collectors.joining("; ")));
    }
  }

  /** Returns null for a directory outside the object store. */
  @Nullable BackupObjects findObjects() {
    return files instanceof StoredBackupFiles stored ? new BackupObjects(stored.getStore()) : null;
  }

  Optional<BackupManifest> findNewestIntactManifest() throws IOException {
    for (int number : listNumbers().reversed()) {
      Optional<BackupManifest> manifest = readManifestIfIntact(number);
      if (manifest.isPresent()) {
        return manifest;
      }
    }
    return Optional.empty();
  }

  /** Throws unless all backups in the directory are known to be of cluster {@code clusterId}. */
  void checkOwner(UUID clusterId) throws IOException {
    Optional<UUID> ownerId =
        findNewestIntactManifest().map(manifest -> manifest.decodePlan().clusterId());
    if (ownerId.isPresent() && !ownerId.get().equals(clusterId)) {
      throw new IOException(
          this + " holds backups of cluster " + ownerId.get() + ", not of " + clusterId);
    }
    if (ownerId.isEmpty()
        && !listNumbers().isEmpty()
        && !files.listFiles("").contains(OWNER_PREFIX + clusterId)) {
      throw new IOException(
          "%s has no intact manifest, and its backups may not be of cluster %s; use another directory, or delete those manifests"
              .formatted(this, clusterId));
    }
  }

  /** Names the cluster in a file name, which stays readable when all manifests are damaged. */
  private void recordOwner(UUID clusterId) throws IOException {
    String ownerName = OWNER_PREFIX + clusterId;
    files.deleteFiles(
        files.listFiles("").stream()
            .filter(name -> OWNER_NAME.matcher(name).matches() && !name.equals(ownerName))
            .toList());
    files.writeFile(ownerName, Unpooled.EMPTY_BUFFER);
  }

  void writeManifest(int number, BackupManifest manifest) throws IOException {
    files.syncDirectory(BackupFiles.CHUNK_DIRECTORY);
    Set<String> missingChunks = manifest.listChunks();
    files.listFiles(BackupFiles.CHUNK_DIRECTORY).forEach(missingChunks::remove);
    if (!missingChunks.isEmpty()) {
      throw new IOException(
          locateChunk(missingChunks.iterator().next())
              + " was deleted during the backup; repeat the command");
    }
    if (Objects.equals(manifest.objectsKeptUntilMs(), BackupManifest.WHILE_BACKUP_EXISTS)) {
      Objects.requireNonNull(findObjects()).acquireHolds(number, manifest);
    }
    recordOwner(manifest.decodePlan().clusterId());
    files.createFile(
        formatManifestName(number),
        MANIFEST_FORMAT.encode(
            target -> target.writeBytes(JsonMapper.shared().writeValueAsBytes(manifest))));
    files.syncDirectory("");
  }

  /** Stores {@code content}, and returns the chunk's name. */
  String writeChunk(ByteBuf content) throws IOException {
    String name = computeName(content.nioBuffer());
    files.writeFile(BackupFiles.CHUNK_DIRECTORY + name, content);
    return name;
  }

  /** Returns the verified content, or throws with the file's name. */
  public ByteBuf readChunk(String name) throws IOException {
    byte[] content;
    try {
      // One more byte shows a file that is too long.
      content =
          files.readRange(
              BackupFiles.CHUNK_DIRECTORY + name, 0, Math.toIntExact(getChunkSize(name) + 1));
    } catch (NoSuchFileException e) {
      throw new IOException("the backup is incomplete: " + locateChunk(name) + " is missing", e);
    }
    if (!computeName(ByteBuffer.wrap(content)).equals(name)) {
      throw new IOException(
          "the backup is damaged: "
              + locateChunk(name)
              + " lacks the SHA-256 or the size in its name");
    }
    return Unpooled.wrappedBuffer(content);
  }

  /** Passes a group's part of a manifest to another process, as a chunk that no backup uses. */
  String writeGroupCopy(BackupManifest.GroupCopy copy) throws IOException {
    return writeChunk(Unpooled.wrappedBuffer(JsonMapper.shared().writeValueAsBytes(copy)));
  }

  BackupManifest.GroupCopy readGroupCopy(String chunk) throws IOException {
    if (!chunk.matches("\\p{XDigit}{64}-\\d{1,9}")) {
      throw new IOException("'" + chunk + "' is not the name of a chunk");
    }
    return JsonMapper.shared()
        .readValue(ByteBufUtil.getBytes(readChunk(chunk)), BackupManifest.GroupCopy.class);
  }

  /** Returns a range of a chunk, without verifying it. */
  byte[] readExtent(BackupManifest.Extent extent) throws IOException {
    return files.readRange(
        BackupFiles.CHUNK_DIRECTORY + extent.chunk(), extent.offset(), extent.length());
  }

  /**
   * Returns whether a chunk of an earlier backup exists with its full size. One that cannot be
   * checked is copied again.
   */
  boolean hasChunk(String name) {
    try {
      return files.hasFile(BackupFiles.CHUNK_DIRECTORY + name, getChunkSize(name));
    } catch (IOException _) {
      return false;
    }
  }

  int getChunkBytes() {
    return chunkBytes;
  }

  @Override
  public String toString() {
    return files.locateFile("");
  }

  private String locateChunk(String name) {
    return files.locateFile(BackupFiles.CHUNK_DIRECTORY + name);
  }

  static long getChunkSize(String name) {
    return Long.parseLong(name.substring(name.indexOf('-') + 1));
  }

  /**
   * Deletes the backups of the cluster {@code origin} before its newest {@code keptCount} intact
   * ones. Also deletes the unused chunks, unless a remaining manifest is unreadable, which may be
   * temporary.
   */
  void pruneBackups(int keptCount, BackupOrigin origin) throws IOException {
    BackupLineage lineage = new BackupLineage(origin);
    Set<String> usedChunks = new HashSet<>();
    int intactCount = 0;
    int ownCount = 0;
    for (int number : listNumbers().reversed()) {
      Optional<BackupManifest> manifest = readManifestIfIntact(number);
      boolean isOwn =
          !files.isShared()
              || manifest
                  .map(BackupManifest::decodeOrigin)
                  .filter(
                      earlier -> lineage.tryAddOrigin(earlier) && !origin.mayLackDataOf(earlier))
                  .isPresent();
      if (isOwn && ownCount >= keptCount) {
        files.deleteFiles(List.of(formatManifestName(number)));
      } else if (manifest.isPresent()) {
        ownCount += isOwn ? 1 : 0;
        intactCount++;
        usedChunks.addAll(manifest.get().listChunks());
      }
    }
    files.syncDirectory("");
    List<Integer> keptNumbers = listNumbers();
    BackupObjects objects = findObjects();
    if (objects != null) {
      objects.releaseHolds(keptNumbers, files);
    }
    if (keptNumbers.size() > intactCount) {
      return;
    }
    files.deleteFiles(
        files.listFiles(BackupFiles.CHUNK_DIRECTORY).stream()
            .filter(name -> !usedChunks.contains(name) && name.matches("\\p{XDigit}{64}-.*"))
            .map(name -> BackupFiles.CHUNK_DIRECTORY + name)
            .toList());
  }

  /** Deletes the files of failed backups, unless a damaged manifest hides which ones it uses. */
  void deleteLeftovers(BootstrapPlan plan) throws IOException {
    pruneBackups(Integer.MAX_VALUE, new BackupOrigin(plan.topology(), RegionPlan.NONE));
  }

  private static String formatManifestName(int number) {
    return "backup-" + number + ".manifest";
  }

  private static String computeName(ByteBuffer content) {
    int size = content.remaining();
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(content);
      return HexFormat.of().formatHex(digest.digest()) + "-" + size;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }
}
