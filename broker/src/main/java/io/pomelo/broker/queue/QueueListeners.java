package io.pomelo.broker.queue;

import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** The listeners of a {@link QueueTable}. */
public final class QueueListeners {
  private final List<IntConsumer> narrowingListeners = new ArrayList<>();
  private final List<QueueListener> listeners = new ArrayList<>();
  private final List<Consumer<TopicMetadata>> deletionListeners = new ArrayList<>();
  private final List<Runnable> updateListeners = new ArrayList<>();
  private final List<Runnable> rangeRemovalListeners = new ArrayList<>();

  QueueListeners() {}

  public void addListener(QueueListener listener) {
    listeners.add(listener);
  }

  /** Adds a listener that runs during the apply of each metadata update, after its installation. */
  public void addUpdateListener(Runnable listener) {
    updateListeners.add(listener);
  }

  /** Adds a listener that runs before a metadata update removes a range of a surviving topic. */
  public void addRangeRemovalListener(Runnable listener) {
    rangeRemovalListeners.add(listener);
  }

  /**
   * Adds a listener for each queue that a split narrows, a merge renumbers or a move removes, while
   * its topic survives.
   */
  public void addNarrowingListener(IntConsumer listener) {
    narrowingListeners.add(listener);
  }

  /** Adds a listener for topic deletions only, which costs nothing per message. */
  public void addDeletionListener(Consumer<TopicMetadata> listener) {
    deletionListeners.add(listener);
  }

  /** See {@link QueueListener#readsPublishedRecord}. */
  public boolean readsPublishedRecord(int queueId) {
    for (int i = 0; i < listeners.size(); i++) {
      if (listeners.get(i).readsPublishedRecord(queueId)) {
        return true;
      }
    }
    return false;
  }

  long prefetchQueues(int[] queueIds, int count) {
    long sum = 0;
    for (int i = 0; i < listeners.size(); i++) {
      sum += listeners.get(i).prefetchQueues(queueIds, count);
    }
    return sum;
  }

  void notifyMessagePublished(
      int queueId, long offset, long position, int size, int checksum, int tagHash) {
    for (int i = 0; i < listeners.size(); i++) {
      listeners.get(i).onMessagePublished(queueId, offset, position, size, checksum, tagHash);
    }
  }

  void notifyMetadataUpdated() {
    updateListeners.forEach(Runnable::run);
  }

  void notifyRangeRemoval() {
    rangeRemovalListeners.forEach(Runnable::run);
  }

  void notifyQueueNarrowed(int queueId) {
    narrowingListeners.forEach(listener -> listener.accept(queueId));
  }

  void notifyLayoutChanged(TopicMetadata topic) {
    listeners.forEach(listener -> listener.onLayoutChanged(topic));
  }

  void notifyTopicDeleted(TopicMetadata topic) {
    listeners.forEach(listener -> listener.onTopicDeleted(topic));
    deletionListeners.forEach(listener -> listener.accept(topic));
  }
}
