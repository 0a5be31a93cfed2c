package io.pomelo.server.backup;

import io.pomelo.storage.object.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/**
 * The right to write backups to an object store, which has no locks. A writer adds an object {@code
 * TIME_MS-UUID} at each renewal. Thread-safe.
 */
final class BackupLease implements Closeable {
  private static final Pattern LEASE_KEY = Pattern.compile(".*/(\\d{1,18})-([-\\p{XDigit}]{36})");
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(15);

  /** Outlasts the copies on the nodes of a command that has died. */
  private static final Duration LEASE_DURATION = BackupJobs.IDLE_TIMEOUT.multipliedBy(2);

  private final ObjectStore store;
  private final String backupPrefix;
  private final String writerId = UUID.randomUUID().toString();
  private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor();
  private long renewalTimeMs = System.currentTimeMillis();

  private BackupLease(ObjectStore store, String backupPrefix) {
    this.store = store;
    this.backupPrefix = backupPrefix;
  }

  /** Of two writers that start together, at least one finds the other's lease. */
  static BackupLease acquireLease(ObjectStore store, String backupPrefix) throws IOException {
    BackupLease lease = new BackupLease(store, backupPrefix);
    lease.excludeOtherWriters();
    long intervalMs = RENEWAL_INTERVAL.toMillis();
    var _ =
        lease.renewals.scheduleWithFixedDelay(
            lease::tryRenewLease, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    return lease;
  }

  /**
   * Throws unless no other writer has started since the acquisition. That needs no clock: such a
   * writer deletes the previous renewal before it looks for leases, so it either finds this
   * renewal, or has deleted the previous one by now.
   */
  synchronized void renewLease() throws IOException {
    long timeMs = Math.max(renewalTimeMs + 1, System.currentTimeMillis());
    store.putObject(formatKey(timeMs), new byte[0]);
    if (!listLeases(this::isOwn).contains(formatKey(renewalTimeMs))) {
      throw new IOException(
          "the command was suspended for over %d s, and another has written to %s meanwhile; repeat it"
              .formatted(LEASE_DURATION.toSeconds(), store.formatUrl(backupPrefix)));
    }
    renewalTimeMs = timeMs;
  }

  @Override
  public void close() throws IOException {
    renewals.close();
    deleteLeases(this::isOwn);
  }

  private synchronized void excludeOtherWriters() throws IOException {
    store.putObject(formatKey(renewalTimeMs), new byte[0]);
    deleteLeases(
        lease ->
            !isOwn(lease)
                && Long.parseLong(lease.group(1)) + LEASE_DURATION.toMillis()
                    < System.currentTimeMillis());
    if (!listLeases(lease -> !isOwn(lease)).isEmpty()) {
      close();
      throw new IOException(
          "another backup is being written to %s, or was interrupted less than %d s ago"
              .formatted(store.formatUrl(backupPrefix), LEASE_DURATION.toSeconds()));
    }
  }

  private void tryRenewLease() {
    try {
      renewLease();
    } catch (IOException _) {
      // A lost lease also fails the renewal that precedes the writer's next change.
    }
  }

  private boolean isOwn(Matcher lease) {
    return lease.group(2).equals(writerId);
  }

  private String formatKey(long timeMs) {
    return getLeasePrefix() + timeMs + "-" + writerId;
  }

  private String getLeasePrefix() {
    return backupPrefix + "leases/";
  }

  private List<String> listLeases(Predicate<Matcher> filter) throws IOException {
    return store.listAllKeys(getLeasePrefix()).stream()
        .map(LEASE_KEY::matcher)
        .filter(lease -> lease.matches() && filter.test(lease))
        .map(Matcher::group)
        .toList();
  }

  private void deleteLeases(Predicate<Matcher> filter) throws IOException {
    for (List<String> batch :
        listLeases(filter).stream()
            .gather(Gatherers.windowFixed(ObjectStore.MAX_KEY_COUNT))
            .toList()) {
      store.deleteObjects(batch);
    }
  }
}
