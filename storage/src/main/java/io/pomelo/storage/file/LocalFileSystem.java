package io.pomelo.storage.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.pomelo.storage.DiskFullException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operating system's file system. */
public final class LocalFileSystem implements FileSystem {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalFileSystem.class);

  /** Closing any descriptor of a file drops the process's POSIX lock, so none is opened twice. */
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean hasReportedFallback = new AtomicBoolean();

  private final Map<FileKind, Long> writtenBytes = new ConcurrentHashMap<>();

  /** The latest directory whose block size suited direct I/O. Finding it reads the mount table. */
  private volatile @Nullable Path directIoDirectory;

  @Override
  public FileHandle open(Path file, OpenMode mode) throws IOException {
    if (mode == OpenMode.BACKGROUND_READ && CLibrary.IS_LINUX) {
      return LocalFileBackgroundHandle.open(file);
    }
    try {
      FileChannel channel =
          switch (mode) {
            case READ, BACKGROUND_READ -> FileChannel.open(file, READ);
            case WRITE -> FileChannel.open(file, READ, WRITE, CREATE);
            case DIRECT_WRITE -> openDirect(file);
          };
      return new LocalFileHandle(
          file,
          channel,
          byteCount -> writtenBytes.merge(FileKind.classifyFile(file), byteCount, Long::sum));
    } catch (IOException e) {
      throw classifyFailure(file, e);
    }
  }

  private static IOException classifyFailure(Path path, IOException failure) {
    return DiskFullErrors.isDiskFull(failure) ? new DiskFullException(path, failure) : failure;
  }

  private FileChannel openDirect(Path file) throws IOException {
    String reason;
    try {
      // The JDK rejects direct I/O that is not aligned to the block size of the file store.
      Path directory = file.toAbsolutePath().resolveSibling(".");
      long blockSize =
          directory.equals(directIoDirectory)
              ? Blocks.SIZE
              : Files.getFileStore(directory).getBlockSize();
      if (Blocks.SIZE % blockSize == 0) {
        directIoDirectory = directory;
        return FileChannel.open(file, READ, WRITE, CREATE, loadDirectOption());
      }
      reason = "block size is " + blockSize;
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException e) {
      reason = e.toString();
    }
    // A failure that is unrelated to direct I/O recurs here.
    FileChannel channel = FileChannel.open(file, READ, WRITE, CREATE);
    if (!hasReportedFallback.getAndSet(true)) {
      LOGGER.warn("Direct I/O is unavailable for {} ({}); using buffered writes", file, reason);
    }
    return channel;
  }

  /** The option is in the optional module jdk.unsupported, and javac warns of any static use. */
  private static OpenOption loadDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  @Override
  public Map<FileKind, Long> countWrittenBytes() {
    return Map.copyOf(writtenBytes);
  }

  @Override
  public boolean exists(Path path) {
    // A path that cannot be examined is not missing: opening it reports the cause.
    return !Files.notExists(path);
  }

  @Override
  public boolean isDirectory(Path path) {
    return Files.isDirectory(path);
  }

  @Override
  public List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> String.valueOf(path.getFileName())).sorted().toList();
    }
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      try {
        Files.createDirectories(directory);
      } catch (IOException e) {
        throw classifyFailure(directory, e);
      }
      try {
        syncDirectory(parent);
      } catch (DiskFullException e) {
        // A repeated call would otherwise find the directory, and omit the sync.
        delete(directory);
        throw e;
      }
    }
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    try {
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw classifyFailure(target, e);
    }
  }

  @Override
  public void createLink(Path link, Path file) throws IOException {
    try {
      Files.createLink(link, file);
    } catch (IOException e) {
      throw classifyFailure(link, e);
    }
  }

  @Override
  public int countLinks(Path file) throws IOException {
    try {
      return (Integer) Files.getAttribute(file, "unix:nlink");
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  @Override
  public void delete(Path path) throws IOException {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw classifyFailure(path, e);
    }
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      try {
        channel.force(true);
      } catch (IOException e) {
        throw LocalFileHandle.describeFailure("sync", directory, e);
      }
    }
  }

  @Override
  public void syncFiles(List<FileHandle> handles) throws IOException {
    LocalFileSyncs.syncFiles(handles);
  }

  @Override
  public long getUsableBytes(Path path) throws IOException {
    return Files.getFileStore(path).getUsableSpace();
  }

  @Override
  public FileIdentity getFileIdentity(Path file) throws IOException {
    FileTime creationTime = (FileTime) Files.getAttribute(file, "creationTime");
    return new FileIdentity(
        (Long) Files.getAttribute(file, "unix:ino"), creationTime.to(TimeUnit.NANOSECONDS));
  }

  @Override
  public @Nullable Closeable tryLock(Path file) throws IOException {
    return acquireLock(file, /* isShared= */ false);
  }

  @Override
  public @Nullable Closeable tryLockShared(Path file) throws IOException {
    return acquireLock(file, /* isShared= */ true);
  }

  private static @Nullable Closeable acquireLock(Path file, boolean isShared) throws IOException {
    Path realPath =
        file.toAbsolutePath().resolveSibling(".").toRealPath().resolve(file.getFileName());
    if (!LOCKED_FILES.add(realPath)) {
      return null;
    }
    FileChannel channel = null;
    boolean isLocked = false;
    try {
      channel =
          isShared ? FileChannel.open(realPath, READ) : FileChannel.open(realPath, WRITE, CREATE);
      isLocked = channel.tryLock(0, Long.MAX_VALUE, isShared) != null;
      FileChannel lockedChannel = channel;
      return isLocked ? () -> releaseLock(realPath, lockedChannel) : null;
    } finally {
      if (!isLocked) {
        releaseLock(realPath, channel);
      }
    }
  }

  private static void releaseLock(Path realPath, @Nullable FileChannel channel) throws IOException {
    if (channel != null) {
      channel.close();
    }
    LOCKED_FILES.remove(realPath);
  }
}
