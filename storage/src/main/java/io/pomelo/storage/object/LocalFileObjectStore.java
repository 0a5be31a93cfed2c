package io.pomelo.storage.object;

import io.pomelo.storage.object.ObjectStoreException.Reason;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * An object store in a directory, which several processes may share. A write goes to a temporary
 * file whose name extends the key, so that a listing finds it after a crash.
 */
public final class LocalFileObjectStore implements ObjectStore {
  private final Path root;

  public LocalFileObjectStore(Path root) {
    this.root = root;
  }

  @Override
  public void putObject(String key, byte[] content) throws ObjectStoreException {
    putObjectIfAbsent(key, content);
  }

  @Override
  public void putObjectIfAbsent(String key, byte[] content) throws ObjectStoreException {
    Path path = root.resolve(key);
    Path directory = Objects.requireNonNull(path.getParent());
    try {
      // Only the marker, which has no subdirectory, may create a root that was renamed or
      // unmounted.
      if (!directory.equals(root) && !Files.isDirectory(root)) {
        throw new NoSuchFileException(root.toString());
      }
      createDirectory(directory);
      Path temporary = directory.resolve(path.getFileName() + "." + UUID.randomUUID() + ".tmp");
      try {
        Files.write(temporary, content, StandardOpenOption.CREATE_NEW);
        syncFile(temporary);
        // Unlike a rename, a link never replaces a file.
        Files.createLink(path, temporary);
      } catch (FileAlreadyExistsException _) {
        // The first content stays.
      } finally {
        Files.deleteIfExists(temporary);
      }
      syncFile(directory);
    } catch (IOException e) {
      throw translateFailure(key, e);
    }
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws ObjectStoreException {
    try (FileChannel channel = FileChannel.open(root.resolve(key))) {
      ByteBuffer content = ByteBuffer.allocate(Math.clamp(channel.size() - offset, 0, length));
      while (content.hasRemaining()) {
        if (channel.read(content, offset + content.position()) < 0) {
          throw new ObjectStoreException(Reason.DAMAGED, formatUrl(key), "it has shrunk");
        }
      }
      return content.array();
    } catch (NoSuchFileException _) {
      throw new ObjectStoreException(Reason.MISSING, formatUrl(key), "");
    } catch (IOException e) {
      throw translateFailure(key, e);
    }
  }

  @Override
  public List<String> listKeys(String prefix, String previousKey) throws ObjectStoreException {
    TreeSet<String> keys = new TreeSet<>();
    try {
      collectKeys(prefix.substring(0, prefix.lastIndexOf('/') + 1), prefix, previousKey, keys);
    } catch (IOException e) {
      throw translateFailure(prefix, e);
    }
    return List.copyOf(keys);
  }

  @Override
  public void deleteObjects(List<String> keys) throws ObjectStoreException {
    try {
      Set<Path> directories = new HashSet<>();
      for (String key : keys) {
        if (Files.deleteIfExists(root.resolve(key))) {
          directories.add(Objects.requireNonNull(root.resolve(key).getParent()));
        }
      }
      for (Path directory : directories) {
        syncFile(directory);
      }
    } catch (IOException e) {
      throw translateFailure(keys.getFirst(), e);
    }
  }

  @Override
  public String formatUrl(String key) {
    return "file:" + root.resolve(key);
  }

  private void collectKeys(
      String directoryKey, String prefix, String previousKey, NavigableSet<String> keys)
      throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(root.resolve(directoryKey))) {
      for (Path path : paths) {
        String key = directoryKey + path.getFileName();
        if (!key.startsWith(prefix)) {
          continue;
        }
        if (Files.isDirectory(path)) {
          collectKeys(key + "/", prefix, previousKey, keys);
        } else if (key.compareTo(previousKey) > 0 && keys.add(key) && keys.size() > MAX_KEY_COUNT) {
          keys.removeLast();
        }
      }
    } catch (NoSuchFileException _) {
      // No object has been written there.
    } catch (DirectoryIteratorException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static void createDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectory(parent);
      // The objects contain messages, and those of backups credentials.
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncFile(parent);
    }
  }

  private static void syncFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private ObjectStoreException translateFailure(String key, IOException failure) {
    if (failure instanceof ObjectStoreException translated) {
      return translated;
    }
    boolean isRefused =
        failure instanceof AccessDeniedException || failure instanceof FileAlreadyExistsException;
    return new ObjectStoreException(
        isRefused ? Reason.REFUSED : Reason.UNAVAILABLE, formatUrl(key), failure.toString());
  }
}
