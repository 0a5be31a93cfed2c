package io.pomelo.storage.directory;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A node's locked data directory. Its random id distinguishes a wiped directory from the one that a
 * voter had before. Thread-safe; methods that declare {@link IOException} block.
 */
public final class DataDirectory implements Closeable {
  private static final FileFormat FORMAT = new FileFormat("PDIR", 1);

  private final ChecksummedFile identityFile;
  private final Closeable lock;
  private volatile DirectoryIdentity identity;

  private DataDirectory(Path path, FileSystem fileSystem, RandomGenerator random, Closeable lock)
      throws IOException {
    this.lock = lock;
    this.identityFile = new ChecksummedFile(fileSystem, path.resolve("identity"), FORMAT);
    ByteBuf payload = identityFile.read();
    if (payload != null) {
      this.identity = DirectoryIdentity.decode(payload);
      // After a process kill, the file's directory entry may not be durable.
      fileSystem.syncDirectory(path);
    } else {
      checkHasNoData(path, fileSystem);
      this.identity = new DirectoryIdentity(new UUID(random.nextLong(), random.nextLong()), null);
      identityFile.write(identity);
    }
  }

  /**
   * Locks the directory at {@code path}. Creates it, and an id from {@code random}, if necessary.
   */
  public static DataDirectory open(Path path, FileSystem fileSystem, RandomGenerator random)
      throws IOException {
    Closeable lock = acquireLock(path, fileSystem);
    try {
      return new DataDirectory(path, fileSystem, random, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  public UUID getDirectoryId() {
    return identity.directoryId();
  }

  /** Returns the result of {@link #assignNode}, or null before its first call on this directory. */
  public @Nullable NodeAssignment getAssignment() {
    return identity.assignment();
  }

  /**
   * Durably binds the directory to one node of one cluster. Repeating the call has no effect.
   *
   * @throws IOException if the directory belongs to another node or cluster
   */
  public synchronized void assignNode(UUID clusterId, int nodeId) throws IOException {
    NodeAssignment requested = new NodeAssignment(clusterId, nodeId);
    NodeAssignment current = getAssignment();
    if (current == null) {
      DirectoryIdentity assigned = new DirectoryIdentity(getDirectoryId(), requested);
      identityFile.write(assigned);
      identity = assigned;
    } else if (!current.equals(requested)) {
      throw new IOException(
          "data directory "
              + identityFile.path().getParent()
              + " belongs to "
              + current
              + ", not to "
              + requested);
    }
  }

  /** Releases the lock. */
  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static Closeable acquireLock(Path path, FileSystem fileSystem) throws IOException {
    try {
      fileSystem.createDirectories(path);
      Closeable lock = fileSystem.tryLock(path.resolve("lock"));
      if (lock == null) {
        throw new IOException("data directory " + path + " is locked by another running node");
      }
      return lock;
    } catch (FileAlreadyExistsException e) {
      throw new IOException(
          "cannot use data directory " + path + ": " + e.getFile() + " is not a directory", e);
    } catch (AccessDeniedException e) {
      throw new IOException(
          "cannot use data directory "
              + path
              + ": permission to write "
              + e.getFile()
              + " is denied",
          e);
    }
  }

  /** A new identity over existing replica data would hide the loss of the old one. */
  private static void checkHasNoData(Path path, FileSystem fileSystem) throws IOException {
    for (String name : fileSystem.listNames(path)) {
      if (fileSystem.isDirectory(path.resolve(name)) && !name.equals("lost+found")) {
        throw new IOException(
            "data directory "
                + path
                + " has no identity file but contains the subdirectory '"
                + name
                + "'; a new node needs an empty directory");
      }
    }
  }
}
