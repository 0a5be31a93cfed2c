package io.pomelo.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A copy of all files below a directory at one instant, as a volume snapshot takes it. */
public final class FileTreeCopy {
  private final Path directory;
  private final List<Path> directories;
  private final Map<Path, ByteBuffer> files = new TreeMap<>();

  public FileTreeCopy(MemoryFileSystem source, Path directory) throws IOException {
    this.directory = directory;
    directories = listDirectories(source, directory);
    for (Path file : source.listFilesRecursively(directory)) {
      try (FileHandle handle = source.open(file, OpenMode.READ)) {
        ByteBuffer content = ByteBuffer.allocate((int) handle.getSize());
        handle.readFully(content, 0);
        files.put(file, content.flip());
      }
    }
  }

  /**
   * Durably replaces the directory's files in {@code target}.
   *
   * @param isInPlace whether existing files keep their identity, as in a volume rollback
   */
  public void restoreFiles(MemoryFileSystem target, boolean isInPlace) throws IOException {
    for (Path file : target.listFilesRecursively(directory)) {
      if (!isInPlace || !files.containsKey(file)) {
        target.delete(file);
        target.syncDirectory(file.getParent());
      }
    }
    for (Path path : listDirectories(target, directory)) {
      if (!directories.contains(path)) {
        target.delete(path);
      }
    }
    directories.forEach(target::createDirectories);
    for (Map.Entry<Path, ByteBuffer> file : files.entrySet()) {

      try (FileHandle handle = target.open(file.getKey(), OpenMode.WRITE)) {
        handle.truncate(0);
        handle.writeFully(file.getValue().duplicate(), 0);
        handle.sync();
      }
      target.syncDirectory(file.getKey().getParent());
    }
  }

  /** Lists the directories at and below {@code path}, each before its parent. */
  private static List<Path> listDirectories(FileSystem fileSystem, Path path) throws IOException {
    List<Path> paths = new ArrayList<>();
    if (fileSystem.isDirectory(path)) {
      for (String name : fileSystem.listNames(path)) {
        paths.addAll(listDirectories(fileSystem, path.resolve(name)));
      }
      paths.add(path);
    }
    return paths;
  }
}
