package io.pomelo.storage.file;

import io.pomelo.storage.DiskFullException;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic file system for crash tests. A power loss keeps any subset of the unsynced
 * sectors and directory changes, so writes are dropped, torn and reordered. Directories themselves
 * are created, renamed and deleted durably.
 */
public final class MemoryFileSystem implements FileSystem {
  /** The calls that a {@link FaultInjector} observes. */
  public enum Operation {
    OPEN,
    READ,
    WRITE,
    SYNC,
    TRUNCATE,
    RENAME,
    DELETE,
    SYNC_DIRECTORY
  }

  /** Runs before each operation, and makes it fail without effect by throwing. */
  @FunctionalInterface
  public interface FaultInjector {
    FaultInjector NONE = (operation, path) -> {};

    void beforeOperation(Operation operation, Path path) throws IOException;
  }

  /** One name of a file, which keeps {@code linkId} when it is renamed. */
  private record Link(long linkId, MemoryFile file) {}

  /** Renames {@code link}, or deletes it if {@code newPath} is null. */
  private record DirectoryChange(Path directory, Link link, @Nullable Path newPath) {}

  private final Map<Path, Link> files = new TreeMap<>();
  private final Map<Path, Link> durableFiles = new TreeMap<>();
  private final Map<Long, Path> durablePathsByLinkId = new HashMap<>();

  /** The number of names that each file has in {@link #files}. */
  private final Map<MemoryFile, Integer> linkCounts = new LinkedHashMap<>();

  private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
  private final Set<Path> directories = new TreeSet<>();
  private final Set<Path> lockedFiles = new HashSet<>();
  private final Set<Handle> openHandles = new HashSet<>();
  private FaultInjector faultInjector = FaultInjector.NONE;
  private long transferredBytes;
  private long capacityBytes = 1L << 40;
  private long usedBytes;
  private long nextInode = 1;
  private long nextLinkId;

  public synchronized void setFaultInjector(FaultInjector faultInjector) {
    this.faultInjector = faultInjector;
  }

  /**
   * Makes a write fail with {@link DiskFullException} if file sizes would sum to more than this.
   */
  public synchronized void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the total size of all reads and writes so far. */
  public synchronized long getTransferredBytes() {
    return transferredBytes;
  }

  public synchronized int getOpenHandleCount() {
    return openHandles.size();
  }

  /** Returns the sorted paths of all files below {@code directory}, at any depth. */
  public synchronized List<Path> listFilesRecursively(Path directory) {
    return files.keySet().stream().filter(path -> path.startsWith(directory)).toList();
  }

  /** Durably inverts the lowest bit of the byte at {@code offset}. */
  public synchronized void flipBit(Path file, long offset) throws IOException {
    MemoryFile content = getFile(file);
    content.flipBit(Objects.checkIndex(offset, content.getSize()));
  }

  /**
   * Corrupts about half of the unsynced blocks, as a device may do when its power fails in a write.
   */
  public synchronized void damageUnsyncedBlocks(RandomGenerator random) {
    files.values().stream()
        .map(Link::file)
        .distinct()
        .forEach(file -> file.damageUnsyncedBlocks(random));
  }

  /** Closes all handles and locks. Unsynced changes stay visible, and stay unsynced. */
  public synchronized void simulateProcessKill() {
    openHandles.clear();
    lockedFiles.clear();
  }

  /** Kills the process and drops every unsynced change. */
  public synchronized void simulatePowerLoss() {
    losePower(() -> versionCount -> 0);
  }

  /** Kills the process. Each file keeps none, all, most or about half of its unsynced sectors. */
  public synchronized void simulatePowerLoss(RandomGenerator random) {
    losePower(
        () ->
            switch (random.nextInt(4)) {
              case 0 -> versionCount -> 0;
              case 1 -> versionCount -> versionCount - 1;
              case 2 -> versionCount -> random.nextInt(16) == 0 ? 0 : versionCount - 1;
              default -> random::nextInt;
            });
  }

  private void losePower(Supplier<IntUnaryOperator> versionChoosers) {
    simulateProcessKill();
    IntUnaryOperator chooseVersion = versionChoosers.get();
    for (DirectoryChange change : unsyncedChanges) {
      if (chooseVersion.applyAsInt(2) == 1) {
        persistChange(change);
      }
    }
    unsyncedChanges.clear();
    files.clear();
    files.putAll(durableFiles);
    linkCounts.clear();
    files.values().forEach(link -> linkCounts.merge(link.file(), 1, Integer::sum));
    linkCounts.keySet().forEach(file -> file.losePower(versionChoosers.get()));
    usedBytes = linkCounts.keySet().stream().mapToLong(MemoryFile::getSize).sum();
  }

  @Override
  public synchronized FileHandle open(Path file, OpenMode mode) throws IOException {
    faultInjector.beforeOperation(Operation.OPEN, file);
    if (!mode.isReadOnly() && !files.containsKey(file)) {
      checkDirectory(file.getParent());
      addLink(file, new MemoryFile(nextInode++));
    }
    Handle handle = new Handle(file, getFile(file), mode);
    openHandles.add(handle);
    return handle;
  }

  @Override
  public synchronized boolean exists(Path path) {
    return files.containsKey(path) || directories.contains(path);
  }

  @Override
  public synchronized boolean isDirectory(Path path) {
    return directories.contains(path);
  }

  @Override
  public synchronized List<String> listNames(Path directory) throws IOException {
    checkDirectory(directory);
    return Stream.concat(files.keySet().stream(), directories.stream())
        .filter(path -> directory.equals(path.getParent()))
        .map(path -> path.getFileName().toString())
        .sorted()
        .toList();
  }

  @Override
  public synchronized void createDirectories(Path directory) {
    for (Path path = directory; path != null; path = path.getParent()) {
      directories.add(path);
    }
  }

  @Override
  public synchronized void rename(Path source, Path target) throws IOException {
    faultInjector.beforeOperation(Operation.RENAME, source);
    if (!source.getParent().equals(target.getParent())) {
      throw new IllegalArgumentException(
          source + " and " + target + " are in different directories");
    }
    if (directories.contains(source)) {
      renameDirectory(source, target);
      return;
    }
    Link link = getLink(source);
    files.remove(source);
    Link replaced = files.put(target, link);
    if (replaced != null) {
      releaseFile(replaced.file());
    }
    unsyncedChanges.add(new DirectoryChange(source.getParent(), link, target));
  }

  /** Counts as a {@link Operation#RENAME} of {@code link}. */
  @Override
  public synchronized void createLink(Path link, Path file) throws IOException {
    faultInjector.beforeOperation(Operation.RENAME, link);
    checkDirectory(link.getParent());
    if (exists(link)) {
      throw new FileAlreadyExistsException(link.toString());
    }
    addLink(link, getFile(file));
  }

  @Override
  public synchronized int countLinks(Path file) {
    return files.containsKey(file) ? linkCounts.get(files.get(file).file()) : 0;
  }

  private void addLink(Path path, MemoryFile file) {
    Link link = new Link(nextLinkId++, file);
    files.put(path, link);
    linkCounts.merge(file, 1, Integer::sum);
    unsyncedChanges.add(new DirectoryChange(path.getParent(), link, path));
  }

  private void releaseFile(MemoryFile file) {
    if (linkCounts.compute(file, (_, count) -> count == 1 ? null : count - 1) == null) {
      usedBytes -= file.getSize();
    }
  }

  private void renameDirectory(Path source, Path target) throws IOException {
    if (exists(target)) {
      throw new FileAlreadyExistsException(target.toString());
    }
    UnaryOperator<Path> mapPath =
        path -> path.startsWith(source) ? target.resolve(source.relativize(path)) : path;
    for (Map<Path, Link> filesByPath : List.of(files, durableFiles)) {
      for (Path path : List.copyOf(filesByPath.keySet())) {
        filesByPath.put(mapPath.apply(path), filesByPath.remove(path));
      }
    }
    List<Path> newDirectories = directories.stream().map(mapPath).toList();
    directories.clear();
    directories.addAll(newDirectories);
    durablePathsByLinkId.replaceAll((_, path) -> mapPath.apply(path));
    unsyncedChanges.replaceAll(
        change ->
            new DirectoryChange(
                mapPath.apply(change.directory()),
                change.link(),
                change.newPath() == null ? null : mapPath.apply(change.newPath())));
  }

  @Override
  public synchronized void delete(Path path) throws IOException {
    faultInjector.beforeOperation(Operation.DELETE, path);
    Link link = files.remove(path);
    if (link != null) {
      releaseFile(link.file());
      unsyncedChanges.add(new DirectoryChange(path.getParent(), link, null));
    } else if (directories.contains(path)) {
      if (!listNames(path).isEmpty()) {
        throw new DirectoryNotEmptyException(path.toString());
      }
      persistChanges(path);
      directories.remove(path);
    }
  }

  @Override
  public synchronized void syncDirectory(Path directory) throws IOException {
    faultInjector.beforeOperation(Operation.SYNC_DIRECTORY, directory);
    checkDirectory(directory);
    persistChanges(directory);
  }

  @Override
  public synchronized long getUsableBytes(Path path) {
    return Math.max(0, capacityBytes - usedBytes);
  }

  @Override
  public synchronized FileIdentity getFileIdentity(Path file) throws IOException {
    return new FileIdentity(getFile(file).inode, 0);
  }

  @Override
  public synchronized @Nullable Closeable tryLock(Path file) throws IOException {
    open(file, OpenMode.WRITE).close();
    return lockedFiles.add(file) ? () -> releaseLock(file) : null;
  }

  private synchronized void releaseLock(Path file) {
    lockedFiles.remove(file);
  }

  private void persistChanges(Path directory) {
    Predicate<DirectoryChange> isInDirectory = change -> change.directory().equals(directory);
    unsyncedChanges.stream().filter(isInDirectory).forEach(this::persistChange);
    unsyncedChanges.removeIf(isInDirectory);
  }

  private void persistChange(DirectoryChange change) {
    Path oldPath = durablePathsByLinkId.remove(change.link().linkId());
    if (oldPath != null) {
      durableFiles.remove(oldPath, change.link());
    }
    if (change.newPath() != null) {
      durableFiles.put(change.newPath(), change.link());
      durablePathsByLinkId.put(change.link().linkId(), change.newPath());
    }
  }

  private MemoryFile getFile(Path path) throws NoSuchFileException {
    return getLink(path).file();
  }

  private Link getLink(Path path) throws NoSuchFileException {
    Link link = files.get(path);
    if (link == null) {
      throw new NoSuchFileException(path.toString());
    }
    return link;
  }

  private void checkDirectory(Path directory) throws NoSuchFileException {
    if (!directories.contains(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
  }

  private final class Handle implements FileHandle {
    private final Path path;
    private final MemoryFile file;
    private final OpenMode mode;

    Handle(Path path, MemoryFile file, OpenMode mode) {
      this.path = path;
      this.file = file;
      this.mode = mode;
    }

    @Override
    public void readFully(ByteBuffer target, long offset) throws IOException {
      synchronized (MemoryFileSystem.this) {
        beginOperation(Operation.READ);
        transferredBytes += target.remaining();
        checkAlignment(target, offset);
        long endOffset = offset + target.remaining();
        file.read(target, offset);
        if (target.hasRemaining()) {
          throw new EOFException("file " + path + " ends before offset " + endOffset);
        }
      }
    }

    @Override
    public void writeFully(ByteBuffer source, long offset) throws IOException {
      synchronized (MemoryFileSystem.this) {
        beginModification(Operation.WRITE);
        transferredBytes += source.remaining();
        checkAlignment(source, offset);
        long oldSize = file.getSize();
        if (offset + source.remaining() - oldSize > getUsableBytes(path)) {
          throw new DiskFullException(path, null);
        }
        file.write(source, offset);
        usedBytes += file.getSize() - oldSize;
      }
    }

    @Override
    public boolean tryAllocate(long offset, long length) throws IOException {
      synchronized (MemoryFileSystem.this) {
        beginModification(Operation.WRITE);
        int addedBytes = Math.toIntExact(Math.max(0, offset + length - file.getSize()));
        if (addedBytes > getUsableBytes(path)) {
          return false;
        }
        file.write(ByteBuffer.allocate(addedBytes), file.getSize());
        usedBytes += addedBytes;
        return true;
      }
    }

    @Override
    public void sync() throws IOException {
      synchronized (MemoryFileSystem.this) {
        try {
          beginOperation(Operation.SYNC);
        } catch (IOException e) {
          if (mode != OpenMode.DIRECT_WRITE) {
            file.failSync();
          }
          throw e;
        }
        file.sync();
      }
    }

    @Override
    public long getSize() {
      synchronized (MemoryFileSystem.this) {
        return file.getSize();
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      synchronized (MemoryFileSystem.this) {
        beginModification(Operation.TRUNCATE);
        usedBytes -= Math.max(0, file.getSize() - size);
        file.truncate(size);
      }
    }

    @Override
    public void close() {
      synchronized (MemoryFileSystem.this) {
        openHandles.remove(this);
      }
    }

    private void beginModification(Operation operation) throws IOException {
      if (mode.isReadOnly()) {
        throw new NonWritableChannelException();
      }
      beginOperation(operation);
    }

    private void beginOperation(Operation operation) throws IOException {
      faultInjector.beforeOperation(operation, path);
      if (!openHandles.contains(this)) {
        throw new ClosedChannelException();
      }
    }

    private void checkAlignment(ByteBuffer buffer, long offset) throws IOException {
      if (mode == OpenMode.DIRECT_WRITE && (offset | buffer.remaining()) % Blocks.SIZE != 0) {
        throw new IOException(
            "direct I/O of "
                + buffer.remaining()
                + " bytes at offset "
                + offset
                + " is not aligned");
      }
    }
  }
}
