package io.pomelo.storage.queue;

import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.WriteQueue;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The files of one store. All changes run in submission order on the background executor. A file is
 * open only during one task, so the number of descriptors does not depend on the number of queues.
 */
final class QueueDirectory {
  /** Blocking I/O with a result. */
  @FunctionalInterface
  interface IoSupplier<T> {
    T get() throws IOException;
  }

  private final FileSystem fileSystem;
  private final StorageExecutors executors;
  private final WriteQueue writes;
  private final Path path;

  /** The last submitted change, if it consists of appends. Later appends may join it. */
  private @Nullable AppendGroup lastGroup;

  /** Belongs to the background executor. */
  private ByteBuffer writeBuffer = ByteBuffer.allocate(0);

  /** Set by {@link #close}. No later change or barrier completes. */
  private volatile boolean isStopped;

  QueueDirectory(QueueStoreContext context, String name) throws IOException {
    fileSystem = context.fileSystem();
    executors = context.executors();
    writes = new WriteQueue(executors, executors.background());
    path = context.stateDirectory().resolve(name);
    fileSystem.createDirectories(path);
  }

  Path getPath() {
    return path;
  }

  Path resolveFile(QueueFile file) {
    return path.resolve(file.getName());
  }

  /**
   * Writes and syncs in the background, then runs {@code onSynced} on the replica thread. The name
   * of a new file is durable only after the next barrier.
   */
  void submitAppends(List<FileAppend> appends, Runnable onSynced) {
    if (lastGroup != null && lastGroup.tryAddAppends(appends, onSynced)) {
      return;
    }
    AppendGroup group = new AppendGroup(appends, onSynced);
    submitChange(
        () -> {
          writeAndSync(group.takeAppends(), new ArrayList<>());
          executors.replica().execute(group::runCallbacks);
        });
    lastGroup = group;
  }

  /** Deletes in the background. The deletion need not be durable, because recovery repeats it. */
  void submitDeletion(List<QueueFile> files, Runnable onDeleted) {
    submitChange(
        () -> {
          for (QueueFile file : files) {
            fileSystem.delete(resolveFile(file));
          }
          executors.replica().execute(onDeleted);
        });
  }

  /** Deletes all files but {@code retainedFiles}. It must precede the first append. */
  void submitOrphanDeletion(List<QueueFile> retainedFiles) {
    submitChange(
        () -> {
          Set<String> retainedNames =
              retainedFiles.stream().map(QueueFile::getName).collect(Collectors.toSet());
          for (String name : fileSystem.listNames(path)) {
            if (!retainedNames.contains(name)) {
              fileSystem.delete(path.resolve(name));
            }
          }
        });
  }

  /** Runs {@code onDurable} on the replica thread once all earlier appends survive a power loss. */
  void submitBarrier(Runnable onDurable) {
    submitChange(
        () -> {
          fileSystem.syncDirectory(path);
          executors.replica().execute(onDurable);
        });
  }

  /** Durably replaces damaged blocks. {@code callback} receives false if disk space is lacking. */
  void submitOverwrite(
      QueueFile file, int firstBlockIndex, ByteBuffer blocks, Consumer<Boolean> callback) {
    submitTask(
        () -> {
          try (FileHandle handle = fileSystem.open(resolveFile(file), OpenMode.WRITE)) {
            handle.writeFully(blocks, (long) firstBlockIndex * Blocks.SIZE);
            handle.sync();
            fileSystem.syncDirectory(path);
            return true;
          } catch (DiskFullException e) {
            return false;
          }
        },
        callback);
  }

  /**
   * Runs {@code task} after all earlier changes, and passes its result to {@code callback} on the
   * replica thread.
   */
  <T> void submitTask(IoSupplier<T> task, Consumer<T> callback) {
    submitChange(
        () -> {
          T result = task.get();
          executors
              .replica()
              .execute(
                  () -> {
                    if (!isStopped) {
                      callback.accept(result);
                    }
                  });
        });
  }

  /** Reads the whole file. It blocks the calling thread. */
  List<QueueFileVerifier.DamagedRange> findDamage(QueueFile file) {
    return QueueFileVerifier.findDamage(fileSystem, resolveFile(file), file);
  }

  /** Lists the directory. It blocks the calling thread. */
  List<QueueFile> findMissingFiles(List<QueueFile> files) throws IOException {
    Set<String> names = new HashSet<>(fileSystem.listNames(path));
    return files.stream().filter(file -> !names.contains(file.getName())).toList();
  }

  void close() {
    isStopped = true;
  }

  /**
   * Fills {@code target} with {@code count} entries of {@code file}. It blocks the calling thread.
   */
  void readEntries(QueueFile file, long offset, int count, EntryBatch target) throws IOException {
    Path filePath = resolveFile(file);
    try (FileHandle handle = fileSystem.open(filePath, OpenMode.READ)) {
      new QueueFileReader(handle, filePath, file).readEntries(offset, count, target);
    } catch (NoSuchFileException e) {
      throw new CorruptionException(filePath, 0, "the file is missing");
    }
  }

  private void submitChange(StorageExecutors.IoTask change) {
    lastGroup = null;
    writes.submitTask(
        () -> {
          if (!isStopped) {
            change.run();
          }
        });
  }

  /** Writes all files before syncing any, so that they share the writes of file system metadata. */
  private void writeAndSync(List<FileAppend> appends, List<FileHandle> writtenFiles)
      throws IOException {
    if (writtenFiles.size() == appends.size()) {
      fileSystem.syncFiles(writtenFiles.reversed());
      return;
    }
    FileAppend append = appends.get(writtenFiles.size());
    try (FileHandle handle = fileSystem.open(resolveFile(append.file()), OpenMode.WRITE)) {
      handle.writeFully(encodeBlocks(append), (long) append.firstBlockIndex() * Blocks.SIZE);
      // Recursion keeps each file open until its sync, which then reports any write-back error.
      writtenFiles.add(handle);
      writeAndSync(appends, writtenFiles);
    }
  }

  private ByteBuffer encodeBlocks(FileAppend append) {
    EntryFormat format = append.file().format();
    int length = format.countBlocks(append.entries().getCount()) * Blocks.SIZE;
    if (writeBuffer.capacity() < length) {
      writeBuffer = ByteBuffer.allocate(length);
    }
    EntryBlock.encodeBlocks(append.file().queueId(), format, append.entries(), writeBuffer.clear());
    return writeBuffer.flip();
  }
}
