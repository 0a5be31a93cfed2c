package io.pomelo.broker.archive;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.storage.archive.ArchiveLimits;
import io.pomelo.storage.archive.ArchiveReader;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.StoreConnection;
import io.pomelo.storage.object.StoreMarker;
import java.util.ArrayDeque;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one replica's blocking work on its object store, and knows whether that is the right one.
 */
final class StoreClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreClient.class);
  private static final long CHECK_INTERVAL_MS = 60_000;
  private static final long RETRY_INTERVAL_MS = 1000;

  /** Exceeds the timeouts of all attempts of an S3 request. A call to a file system has none. */
  private static final long STALL_REPORT_DELAY_MS = 90_000;

  /** Blocks. */
  @FunctionalInterface
  interface Task<T extends @Nullable Object> {
    T runTask() throws ObjectStoreException;
  }

  private final BrokerContext context;
  private final ObjectStore store;
  private final StoreConnection connection;
  private final String location;
  private final ArchiveLimits limits;
  private final ArchiveReader reader;

  /** Of the background tasks that have not ended, in ascending order. */
  private final ArrayDeque<Long> workStartTimesMs = new ArrayDeque<>();

  private boolean isClosed;
  private boolean isChecking;
  private long nextCheckMs = Long.MIN_VALUE;

  /** Null unless the latest check has found this cluster's marker. */
  private @Nullable UUID verifiedStoreId;

  private @Nullable ObjectStoreException checkFailure;

  StoreClient(BrokerContext context, StoreConnection unmetered, StoreMetrics metrics) {
    this.context = context;
    store = new MeteredStore(unmetered.store(), metrics);
    connection = new StoreConnection(store, unmetered.readers(), unmetered.writers());
    location = unmetered.store().formatLocation();
    limits =
        ArchiveLimits.deriveFrom(
            context.options().memoryBudgetBytes(), context.options().diskBudgetBytes());
    reader = new ArchiveReader(connection, context.groupId(), limits);
  }

  ObjectStore getStore() {
    return store;
  }

  String getLocation() {
    return location;
  }

  ArchiveLimits getLimits() {
    return limits;
  }

  ArchiveReader getReader() {
    return reader;
  }

  @Nullable UUID getVerifiedStoreId() {
    return verifiedStoreId;
  }

  @Nullable ObjectStoreException getCheckFailure() {
    return checkFailure;
  }

  /** Runs a task that a client waits for. One handler then runs on the replica thread. */
  <T extends @Nullable Object> void submitRead(
      Task<T> task, Consumer<T> onSuccess, Consumer<ObjectStoreException> onFailure) {
    submitTask(connection.readers(), task, onSuccess, onFailure);
  }

  /** Like {@link #submitRead}, for background work. */
  <T extends @Nullable Object> void submitWork(
      Task<T> task, Consumer<T> onSuccess, Consumer<ObjectStoreException> onFailure) {
    Long startMs = context.clock().getMonotonicMs();
    workStartTimesMs.add(startMs);
    submitTask(
        connection.writers(),
        task,
        result -> {
          workStartTimesMs.remove(startMs);
          onSuccess.accept(result);
        },
        failure -> {
          workStartTimesMs.remove(startMs);
          onFailure.accept(failure);
        });
  }

  /** Describes a background task that hangs, or returns null. */
  @Nullable String findStall() {
    Long startMs = workStartTimesMs.peek();
    return startMs == null || context.clock().getMonotonicMs() - startMs < STALL_REPORT_DELAY_MS
        ? null
        : "a request to %s has not ended within %d s"
            .formatted(store.formatUrl(""), STALL_REPORT_DELAY_MS / 1000);
  }

  /** Runs {@code onPresent} if the store has the marker of {@code operation}, or else fails it. */
  void submitCheck(Operation operation, Runnable onPresent) {
    submitWork(() -> checkMarker(operation.getMarker()), _ -> onPresent.run(), operation::failWith);
  }

  /**
   * Runs the last task of {@code operation}, which returns the new manifest. The operation ends
   * with its update only if the archive's store has all new objects: a write also succeeds in
   * another store that was temporarily at the same URL.
   */
  void submitEdit(
      Operation operation, Task<Manifest> edit, Function<Manifest, ArchiveUpdate> updateFactory) {
    submitWork(
        () -> {
          Manifest manifest = edit.runTask();
          checkMarker(operation.getMarker());
          reader.getTree().checkNewFiles(manifest, operation::hasCreated);
          checkMarker(operation.getMarker());
          return manifest;
        },
        manifest -> operation.finishWith(updateFactory.apply(manifest)),
        operation::failWith);
  }

  /** Makes the store count as unverified until the next check. */
  void requestCheck() {
    verifiedStoreId = null;
    nextCheckMs = Math.min(nextCheckMs, context.clock().getMonotonicMs() + RETRY_INTERVAL_MS);
  }

  /**
   * Reads the store's marker if that is due, and writes one into a store that is new.
   *
   * @param requiredStoreId supplies the store that has the group's archive, or null if any may
   *     become it
   */
  void checkMarkerIfDue(UUID clusterId, Supplier<@Nullable UUID> requiredStoreId) {
    if (isChecking || context.clock().getMonotonicMs() < nextCheckMs) {
      return;
    }
    isChecking = true;
    UUID storeId = requiredStoreId.get();
    StoreMarker candidate =
        new StoreMarker(
            clusterId, new UUID(context.random().nextLong(), context.random().nextLong()));
    submitWork(
        () ->
            storeId == null
                ? candidate.claimStore(store)
                : checkMarker(new StoreMarker(clusterId, storeId)),
        marker -> finishCheck(marker.storeId(), null),
        failure -> finishCheck(null, failure));
  }

  void close() {
    isClosed = true;
  }

  private StoreMarker checkMarker(StoreMarker marker) throws ObjectStoreException {
    marker.checkPresence(store);
    return marker;
  }

  private void finishCheck(@Nullable UUID storeId, @Nullable ObjectStoreException failure) {
    if (failure != null && checkFailure == null) {
      LOGGER.warn("The check of the object store has failed: {}", failure.getMessage());
    } else if (failure == null && checkFailure != null) {
      LOGGER.info("The object store {} works again", store.formatUrl(""));
    }
    isChecking = false;
    verifiedStoreId = storeId;
    checkFailure = failure;
    nextCheckMs =
        context.clock().getMonotonicMs()
            + (failure == null ? CHECK_INTERVAL_MS : RETRY_INTERVAL_MS);
  }

  private <T extends @Nullable Object> void submitTask(
      Executor executor,
      Task<T> task,
      Consumer<T> onSuccess,
      Consumer<ObjectStoreException> onFailure) {
    context
        .executors()
        .<Runnable>supplyIo(
            executor,
            () -> {
              try {
                T result = task.runTask();
                return () -> onSuccess.accept(result);
              } catch (ObjectStoreException e) {
                return () -> onFailure.accept(e);
              }
            },
            completion -> {
              if (!isClosed) {
                completion.run();
              }
            });
  }
}
