package io.pomelo.bench.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Durable transaction decisions, by transaction id. The first decision for an id is final, and no
 * method reports it before it is on disk. Thread-safe: concurrent callers share one fdatasync, and
 * get {@link UncheckedIOException} once a write has failed.
 */
public final class Ledger implements Closeable {
  /** A check that was sent just before the broker stored a decision must still find it. */
  private static final int RETAINED_RELEASE_COUNT = 1 << 16;

  private static final CompletableFuture<Boolean> COMMITTED =
      CompletableFuture.completedFuture(true);
  private static final CompletableFuture<Boolean> ROLLED_BACK =
      CompletableFuture.completedFuture(false);

  private record PendingWrite(String id, boolean committed, CompletableFuture<Boolean> result) {}

  /** Each future completes, with true for a commit, when its decision is durable. */
  private final Map<String, CompletableFuture<Boolean>> decisions = new ConcurrentHashMap<>();

  private final ConcurrentLinkedQueue<PendingWrite> pendingWrites = new ConcurrentLinkedQueue<>();

  /** Lock-free, because virtual threads that wait for one monitor form a convoy under load. */
  private final ConcurrentLinkedQueue<String> releasedIds = new ConcurrentLinkedQueue<>();

  private final AtomicLong releaseCount = new AtomicLong();
  private final Path path;
  private final LedgerFile file;

  /** Owns the file: an interrupted caller would otherwise close the channel for all callers. */
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("ledger-writer").daemon().factory());

  /** Confined to the writer thread. */
  private @Nullable IOException writeFailure;

  private Ledger(Path path) throws IOException {
    this.path = path;
    this.file =
        LedgerFile.open(
            path,
            (id, committed) -> decisions.putIfAbsent(id, committed ? COMMITTED : ROLLED_BACK));
  }

  /** Creates the ledger, or loads all decisions of an existing one, however its last user ended. */
  public static Ledger open(Path path) throws IOException {
    return new Ledger(path);
  }

  /** Commits the transaction, or returns false if it was already rolled back. */
  public boolean commitTransaction(String transactionId) {
    return decideTransaction(transactionId, true);
  }

  /**
   * Returns whether the transaction is committed. An undecided one is first rolled back durably, so
   * a later {@link #commitTransaction} fails. This is both a local rollback and the answer to a
   * broker's check.
   */
  public boolean resolveTransaction(String transactionId) {
    return decideTransaction(transactionId, false);
  }

  /**
   * Lets the ledger drop a decision from memory. Call it when the local transaction has ended and,
   * for a commit, the broker is known to have stored the decision.
   */
  public void releaseTransaction(String transactionId) {
    releasedIds.add(transactionId);
    if (releaseCount.incrementAndGet() > RETAINED_RELEASE_COUNT) {
      decisions.remove(releasedIds.remove());
    }
  }

  /** Returns whether a decision has been made, even one that is not yet durable. */
  public boolean isDecided(String transactionId) {
    return decisions.containsKey(transactionId);
  }

  /** Returns the number of decisions in memory. */
  int getDecisionCount() {
    return decisions.size();
  }

  /** Finishes the pending writes and releases the file. */
  @Override
  public void close() throws IOException {
    writer.close();
    file.close();
  }

  private boolean decideTransaction(String transactionId, boolean commit) {
    int idLength = transactionId.getBytes(UTF_8).length;
    if (idLength > LedgerFile.MAX_ID_BYTES) {
      throw new IllegalArgumentException(
          "transactionId has "
              + idLength
              + " bytes, above the limit of "
              + LedgerFile.MAX_ID_BYTES);
    }
    try {
      return decisions.computeIfAbsent(transactionId, id -> submitWrite(id, commit)).join();
    } catch (CompletionException e) {
      throw new UncheckedIOException(
          "cannot write ledger " + path + ": " + e.getCause(), new IOException(e.getCause()));
    }
  }

  private CompletableFuture<Boolean> submitWrite(String transactionId, boolean commit) {
    if (writer.isShutdown()) {
      throw new IllegalStateException("ledger " + path + " is closed");
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    pendingWrites.add(new PendingWrite(transactionId, commit, result));
    writer.execute(this::writeBatch);
    return result;
  }

  /** Writes whatever arrived during the previous sync; the tasks of those writes find nothing. */
  private void writeBatch() {
    List<PendingWrite> batch = new ArrayList<>();
    while (batch.size() < LedgerFile.MAX_BATCH_RECORDS && !pendingWrites.isEmpty()) {
      batch.add(pendingWrites.remove());
    }
    if (writeFailure == null && !batch.isEmpty()) {
      try {
        batch.forEach(write -> file.addRecord(write.id().getBytes(UTF_8), write.committed()));
        file.syncBatch();
      } catch (IOException e) {
        writeFailure = e;
      }
    }
    for (PendingWrite write : batch) {
      if (writeFailure == null) {
        write.result().complete(write.committed());
      } else {
        write.result().completeExceptionally(writeFailure);
      }
    }
  }
}
