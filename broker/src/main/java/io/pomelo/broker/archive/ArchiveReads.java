package io.pomelo.broker.archive;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.storage.archive.ArchiveReader;
import io.pomelo.storage.archive.Block;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.archive.RecordKey;
import io.pomelo.storage.index.ArchiveIndex;
import io.pomelo.storage.index.ArchivedRows;
import io.pomelo.storage.index.RemoteIndex;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.StoreMarker;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the reads of archived messages, on every replica. Once the store has failed, only one read
 * at a time tries it, and the others fail at once, so that they hold nothing that live traffic
 * needs.
 */
final class ArchiveReads implements ArchiveIndex {
  private static final long TIMEOUT_MS = 3000;
  private static final long PROBE_INTERVAL_MS = 200;

  /** An unreadable object is reported for this long after the last read that needed it. */
  private static final long REPORT_DURATION_MS = 60_000;

  private static final long MAX_CURRENT_LAG_BYTES = 64 << 10;
  private static final int HINT_COUNT = 1 << 16;

  /** Blocks. */
  @FunctionalInterface
  interface Query<T extends @Nullable Object> {
    T runQuery(ArchiveReader reader, Manifest manifest) throws ObjectStoreException;
  }

  private final BrokerContext context;
  private final ArchiveState state;
  private final ArchivedRows rows;
  private final @Nullable StoreClient client;

  /** Oldest first. */
  private final Set<Read<?>> pendingReads = new LinkedHashSet<>();

  /** By stream modulo their count, the index of the segment that was read last. */
  private int[] hints = {};

  private @Nullable String outage;
  private long nextProbeMs;
  private @Nullable String damage;
  private long damageTimeMs;

  /** {@code client} is null if the node has no object store. */
  ArchiveReads(
      BrokerContext context, ArchiveState state, ArchivedRows rows, @Nullable StoreClient client) {
    this.context = context;
    this.state = state;
    this.rows = rows;
    this.client = client;
  }

  @Override
  public void findBlock(
      int stream,
      long offset,
      long minPosition,
      Block.@Nullable Filter filter,
      Consumer<@Nullable Block> onFound,
      Consumer<IOException> onFailure) {
    if (hints.length == 0) {
      hints = new int[HINT_COUNT];
    }
    int hint = hints[stream % HINT_COUNT];
    this.<ArchiveReader.@Nullable FoundBlock>startRead(
        (reader, manifest) -> reader.findBlock(manifest, stream, offset, minPosition, hint, filter),
        found -> {
          hints[stream % HINT_COUNT] = found == null ? 0 : (int) found.segmentIndex();
          onFound.accept(found == null ? null : found.block());
        },
        onFailure);
  }

  @Override
  public void findOffset(
      int stream, long visiblePosition, LongConsumer onFound, Consumer<IOException> onFailure) {
    long endOffset = rows.getEndOffset(stream);
    startRead(
        (reader, manifest) -> reader.findOffset(manifest, stream, visiblePosition),
        offset -> onFound.accept(Math.min(offset, endOffset)),
        onFailure);
  }

  @Override
  public void findPosition(long timeMs, LongConsumer onFound, Consumer<IOException> onFailure) {
    long endPosition = rows.getEndPosition();
    if (state.getManifest().entries().stream().allMatch(entry -> entry.lastTimeMs() < timeMs)) {
      context.executors().replica().execute(() -> onFound.accept(endPosition));
    } else {
      startRead(
          (reader, manifest) -> reader.findPosition(manifest, timeMs), onFound::accept, onFailure);
    }
  }

  @Override
  public void findRecord(
      RecordKey key,
      long minPosition,
      Consumer<ArchiveReader.@Nullable FoundRecord> onFound,
      Consumer<IOException> onFailure) {
    if (state.getManifest().entries().stream()
        .noneMatch(entry -> entry.getEndPosition() > minPosition && key.mayBeIn(entry))) {
      context.executors().replica().execute(() -> onFound.accept(null));
      return;
    }
    this.<ArchiveReader.@Nullable FoundRecord>startRead(
        (reader, manifest) -> reader.searchSegment(manifest, key, minPosition),
        found -> {
          if (found != null && found.position() == 0) {
            findRecord(key, found.segmentEndPosition(), onFound, onFailure);
          } else {
            onFound.accept(found);
          }
        },
        onFailure);
  }

  <T extends @Nullable Object> void startRead(
      Query<T> query, Consumer<T> onFound, Consumer<IOException> onFailure) {
    long nowMs = context.clock().getMonotonicMs();
    if (client == null) {
      refuseRead(ArchiveService.NO_STORE_MESSAGE, onFailure);
    } else if (outage != null && (!pendingReads.isEmpty() || nowMs < nextProbeMs)) {
      refuseRead(outage, onFailure);
    } else {
      new Read<>(client, query, onFound, onFailure, nowMs + TIMEOUT_MS).submitRead();
    }
  }

  void poll() {
    while (!pendingReads.isEmpty()) {
      Read<?> oldest = pendingReads.iterator().next();
      if (context.clock().getMonotonicMs() < oldest.deadlineMs) {
        return;
      }
      oldest.failRead(
          new ObjectStoreException(
              ObjectStoreException.Reason.UNAVAILABLE,
              oldest.client.getStore().formatUrl(""),
              "a read has exceeded " + TIMEOUT_MS + " ms"));
    }
  }

  /** Describes an object that a recent read has found missing or damaged, or returns null. */
  @Nullable String findDamage() {
    return context.clock().getMonotonicMs() - damageTimeMs < REPORT_DURATION_MS ? damage : null;
  }

  /** An outdated manifest can list objects that the leader has deleted. */
  private boolean isCurrent(Manifest manifest) {
    ReplicatedLog log = context.log();
    return manifest.equals(state.getManifest())
        && log.hasRecentLeaderContact()
        && !log.isRecovering()
        && (log.isLeader() || log.getApplyLagBytes() < MAX_CURRENT_LAG_BYTES);
  }

  private void refuseRead(String cause, Consumer<IOException> onFailure) {
    context
        .executors()
        .replica()
        .execute(() -> onFailure.accept(new RemoteIndex.UnavailableException(cause)));
  }

  private final class Read<T extends @Nullable Object> {
    private final StoreClient client;
    private final Query<T> query;
    private final Consumer<T> onFound;
    private final Consumer<IOException> onFailure;
    private final long deadlineMs;
    private final Manifest manifest = state.getManifest();
    private final @Nullable StoreMarker marker =
        state.getStoreId() == null ? null : state.getMarker();

    /** Spares the store's threads the reads that have timed out while they waited. */
    private volatile boolean hasFailed;

    Read(
        StoreClient client,
        Query<T> query,
        Consumer<T> onFound,
        Consumer<IOException> onFailure,
        long deadlineMs) {
      this.client = client;
      this.query = query;
      this.onFound = onFound;
      this.onFailure = onFailure;
      this.deadlineMs = deadlineMs;
    }

    void submitRead() {
      pendingReads.add(this);
      client.<T>submitRead(this::runQuery, this::finishRead, this::failRead);
    }

    private T runQuery() throws ObjectStoreException {
      if (hasFailed) {
        throw new ObjectStoreException(ObjectStoreException.Reason.UNAVAILABLE, "", "");
      }
      try {
        return query.runQuery(client.getReader(), manifest);
      } catch (ObjectStoreException e) {
        // In another store, every object is missing.
        if (e.isOfOneObject() && marker != null) {
          marker.checkPresence(client.getStore());
        }
        throw e;
      }
    }

    private void finishRead(T result) {
      if (pendingReads.remove(this)) {
        outage = null;
        onFound.accept(result);
      }
    }

    void failRead(ObjectStoreException failure) {
      hasFailed = true;
      if (!pendingReads.remove(this)) {
        return;
      }
      long nowMs = context.clock().getMonotonicMs();
      ObjectStoreException cause = Objects.requireNonNullElse(client.getCheckFailure(), failure);
      if (!cause.isOfOneObject()) {
        outage = String.valueOf(cause.getMessage());
        nextProbeMs = nowMs + PROBE_INTERVAL_MS;
        client.requestCheck();
        onFailure.accept(new RemoteIndex.UnavailableException(outage));
      } else if (isCurrent(manifest)) {
        outage = null;
        damage = failure.getMessage();
        damageTimeMs = nowMs;
        onFailure.accept(failure);
      } else {
        onFailure.accept(
            new RemoteIndex.UnavailableException(String.valueOf(failure.getMessage())));
      }
    }
  }
}
