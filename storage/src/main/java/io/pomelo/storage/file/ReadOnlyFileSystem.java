package io.pomelo.storage.file;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads another file system, and ignores every change. Recovery can therefore run on a data
 * directory that must stay as it is.
 */
public final class ReadOnlyFileSystem implements FileSystem {
  private record FileView(Path sourceFile, long startOffset) {}

  private final FileSystem source;
  private final Map<Path, FileView> viewsByFile = new HashMap<>();
  private final @Nullable Map<Path, List<OverlayFileHandle.Write>> writesByFile;

  public ReadOnlyFileSystem(FileSystem source) {
    this(source, null);
  }

  private ReadOnlyFileSystem(
      FileSystem source, @Nullable Map<Path, List<OverlayFileHandle.Write>> writesByFile) {
    this.source = source;
    this.writesByFile = writesByFile;
  }

  /** Returns a view whose reads see its writes, which it keeps in memory. For one thread. */
  public ReadOnlyFileSystem withWriteOverlay() {
    return new ReadOnlyFileSystem(source, new HashMap<>());
  }

  /** Shows the bytes of {@code sourceFile} from {@code startOffset} on as the new {@code file}. */
  public void addFileView(Path file, Path sourceFile, long startOffset) {
    viewsByFile.put(file, new FileView(sourceFile, startOffset));
  }

  @Override
  public FileHandle open(Path file, OpenMode mode) throws IOException {
    if (writesByFile == null || (mode.isReadOnly() && !writesByFile.containsKey(file))) {
      return openSource(file, mode);
    }
    return new OverlayFileHandle(
        openSource(file, OpenMode.WRITE),
        writesByFile.computeIfAbsent(file, _ -> new ArrayList<>()));
  }

  private FileHandle openSource(Path file, OpenMode mode) throws IOException {
    FileView view = viewsByFile.get(file);
    if (view != null) {
      return new ReadOnlyHandle(source.open(view.sourceFile(), OpenMode.READ), view.startOffset());
    }
    return new ReadOnlyHandle(
        mode.isReadOnly() || source.exists(file) ? source.open(file, OpenMode.READ) : null, 0);
  }

  @Override
  public boolean exists(Path path) throws IOException {
    return viewsByFile.containsKey(path) || source.exists(path);
  }

  @Override
  public boolean isDirectory(Path path) throws IOException {
    return source.isDirectory(path);
  }

  /** A missing directory is empty, because its creation may have been ignored. */
  @Override
  public List<String> listNames(Path directory) throws IOException {
    List<String> names = source.exists(directory) ? source.listNames(directory) : List.of();
    Stream<String> viewNames =
        viewsByFile.keySet().stream()
            .filter(file -> directory.equals(file.getParent()))
            .map(file -> String.valueOf(file.getFileName()));
    return Stream.concat(names.stream(), viewNames).sorted().toList();
  }

  @Override
  public void createDirectories(Path directory) {}

  @Override
  public void rename(Path oldPath, Path newPath) {}

  @Override
  public void createLink(Path link, Path file) {}

  /** No change reaches another name of the file. */
  @Override
  public int countLinks(Path file) throws IOException {
    return exists(file) ? 1 : 0;
  }

  @Override
  public void delete(Path path) {}

  @Override
  public void syncDirectory(Path directory) {}

  @Override
  public long getUsableBytes(Path path) {
    return 0;
  }

  @Override
  public FileIdentity getFileIdentity(Path file) throws IOException {
    return source.getFileIdentity(file);
  }

  @Override
  public @Nullable Closeable tryLock(Path file) throws IOException {
    return source.exists(file) ? source.tryLockShared(file) : () -> {};
  }

  /** {@code handle} is null for a file whose creation was ignored. */
  private record ReadOnlyHandle(@Nullable FileHandle handle, long startOffset)
      implements FileHandle {
    @Override
    public void readFully(ByteBuffer target, long offset) throws IOException {
      if (handle == null) {
        throw new EOFException("the file does not exist");
      }
      handle.readFully(target, startOffset + offset);
    }

    @Override
    public void writeFully(ByteBuffer content, long offset) {
      content.position(content.limit());
    }

    @Override
    public void sync() {}

    @Override
    public long getSize() throws IOException {
      return handle == null ? 0 : handle.getSize() - startOffset;
    }

    @Override
    public void truncate(long size) {}

    @Override
    public void close() throws IOException {
      if (handle != null) {
        handle.close();
      }
    }
  }
}
