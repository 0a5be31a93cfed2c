package io.pomelo.storage.file;

import io.pomelo.storage.DiskFullException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Syncs many files at once. A sync waits for three device requests in turn, and concurrent syncs
 * share the last, which is a cache flush. See journal/queue-index.md.
 */
final class LocalFileSyncs {
  private static final int MAX_THREAD_COUNT = 8;

  /** A few files are synced by the caller alone, which saves wake-ups. */
  private static final int MIN_FILES_PER_THREAD = 2;

  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("file-sync-", 0).daemon().factory());

  private LocalFileSyncs() {}

  /** Returns or throws only after all syncs have ended. */
  static void syncFiles(List<FileHandle> handles) throws IOException {
    Queue<FileHandle> remainingHandles = new ConcurrentLinkedQueue<>(handles);
    Queue<IOException> failures = new ConcurrentLinkedQueue<>();
    List<CompletableFuture<Void>> workers = new ArrayList<>();
    for (int i = 1; i < Math.min(MAX_THREAD_COUNT, handles.size() / MIN_FILES_PER_THREAD); i++) {
      workers.add(
          CompletableFuture.runAsync(
              () -> syncRemainingFiles(remainingHandles, failures), THREADS));
    }
    syncRemainingFiles(remainingHandles, failures);
    workers.forEach(CompletableFuture::join);
    if (!failures.isEmpty()) {
      // A caller retries after a full disk, which must not hide a failure that stops the node.
      throw failures.stream()
          .filter(failure -> !(failure instanceof DiskFullException))
          .findFirst()
          .orElse(failures.element());
    }
  }

  private static void syncRemainingFiles(Queue<FileHandle> handles, Queue<IOException> failures) {
    for (FileHandle handle = handles.poll(); handle != null; handle = handles.poll()) {
      try {
        handle.sync();
      } catch (IOException e) {
        failures.add(e);
      }
    }
  }
}
