package io.pomelo.server.objectstore;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.pomelo.server.config.StoreLocation;
import io.pomelo.storage.object.LocalFileObjectStore;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.StoreConnection;
import io.pomelo.storage.object.StoreMarker;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's object store, and the threads for its requests. An idle thread ends. */
public final class NodeStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeStore.class);
  private static final int READER_COUNT = 32;

  /** The objects of one upload, a deletion and a check. */
  private static final int WRITER_COUNT = 5;

  private static final long IDLE_TIMEOUT_SECONDS = 60;

  private final ObjectStore store;
  private final ThreadPoolExecutor readers = createPool("store-read", READER_COUNT);
  private final ThreadPoolExecutor writers = createPool("store-write", WRITER_COUNT);

  /** What {@link #checkFirstUse} has found. */
  private volatile @Nullable StoreMarker marker;

  public NodeStore(StoreLocation location) {
    store = openStore(location);
  }

  /** Sends no request yet. The classes of the AWS SDK are loaded only for a bucket. */
  public static ObjectStore openStore(StoreLocation location) {
    return switch (location) {
      case StoreLocation.Directory directory -> new LocalFileObjectStore(directory.path());
      case StoreLocation.Bucket bucket -> S3ObjectStore.openBucket(bucket);
    };
  }

  public StoreConnection getConnection() {
    return new StoreConnection(store, readers, writers);
  }

  /**
   * Throws if the store refuses this node, and blocks. It is for a node that has not used the store
   * yet, since a later start must not depend on it.
   */
  public void checkFirstUse() throws IOException {
    try {
      marker = StoreMarker.readMarker(store);
    } catch (ObjectStoreException e) {
      if (e.getReason() != ObjectStoreException.Reason.UNAVAILABLE) {
        throw e;
      }
      LOGGER.warn("Starting although {}", e.getMessage());
    }
  }

  /** Throws if {@link #checkFirstUse} has found the store to belong to another cluster. */
  public void checkCluster(UUID clusterId) throws ObjectStoreException {
    StoreMarker found = marker;
    if (found != null) {
      found.checkCluster(store, clusterId);
    }
  }

  /** Abandons the running requests. The next leader deletes what they leave behind. */
  @Override
  public void close() {
    readers.shutdownNow();
    writers.shutdownNow();
    store.close();
  }

  private static ThreadPoolExecutor createPool(String name, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
