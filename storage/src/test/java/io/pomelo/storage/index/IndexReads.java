package io.pomelo.storage.index;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Adapts {@link QueueIndexStore#readEntries} to a future. */
public final class IndexReads {
  private IndexReads() {}

  /** Starts a read, which completes once the caller has run the store's executors. */
  public static CompletableFuture<IndexEntries> startRead(
      QueueIndexStore store, int queueId, long offset, int maxCount) {
    CompletableFuture<IndexEntries> result = new CompletableFuture<>();
    store.readEntries(
        queueId,
        offset,
        maxCount,
        new QueueIndexStore.ReadCallback() {
          @Override
          public void onEntries(IndexEntries entries) {
            result.complete(entries);
          }

          @Override
          public void onFailure(IOException failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }
}
