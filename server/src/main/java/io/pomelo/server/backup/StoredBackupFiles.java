package io.pomelo.server.backup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Backups under {@code backups/} in a cluster's object store. */
final class StoredBackupFiles implements BackupFiles {
  private static final String PREFIX = "backups/";

  /** A store has no locks. A writer adds a lease {@code TIME_MS-UUID} here at each renewal. */
  private static final String LEASE_DIRECTORY = "leases/";

  private static final Pattern LEASE_NAME = Pattern.compile("(\\d{1,18})-([-\\p{XDigit}]{36})");
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(15);

  /** Outlasts the copies on the nodes of a command that has died. */
  private static final Duration LEASE_DURATION = BackupJobs.IDLE_TIMEOUT.multipliedBy(2);

  private final ObjectStore store;

  /** The chunks that existed at the first {@link #hasFile}, which saves a request for each. */
  private @Nullable Set<String> chunkNames;

  StoredBackupFiles(ObjectStore store) {
    this.store = store;
  }

  /** Of two writers that start together, at least one finds the other's lease. */
  @Override
  public Closeable lockForWriting() throws IOException {
    String writerId = UUID.randomUUID().toString();
    ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor();
    Closeable lock =
        () -> {
          renewals.close();
          deleteLeases(lease -> lease.group(2).equals(writerId));
        };
    writeLease(writerId);
    deleteLeases(
        lease ->
            Long.parseLong(lease.group(1)) + LEASE_DURATION.toMillis()
                < System.currentTimeMillis());
    if (!listLeases(lease -> !lease.group(2).equals(writerId)).isEmpty()) {
      lock.close();
      throw new IOException(
          "another backup is being written to %s, or was interrupted less than %d s ago"
              .formatted(locateFile(""), LEASE_DURATION.toSeconds()));
    }
    long intervalMs = RENEWAL_INTERVAL.toMillis();
    var _ =
        renewals.scheduleWithFixedDelay(
            () -> renewLease(writerId), intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    return lock;
  }

  @Override
  public List<String> listFiles(String directory) throws IOException {
    // The files at the top are listed without the chunks.
    List<String> names = new ArrayList<>();
    for (String start : directory.isEmpty() ? List.of("backup-", "cluster-id-") : List.of("")) {
      String prefix = PREFIX + directory + start;
      store
          .listAllKeys(prefix)
          .forEach(key -> names.add(key.substring((PREFIX + directory).length())));
    }
    return names;
  }

  /** An object is never incomplete. */
  @Override
  public synchronized boolean hasFile(String name, long size) throws IOException {
    if (chunkNames == null) {
      chunkNames = Set.copyOf(listFiles(CHUNK_DIRECTORY));
    }
    return chunkNames.contains(name.substring(CHUNK_DIRECTORY.length()));
  }

  @Override
  public byte[] readRange(String name, long offset, int length) throws IOException {
    try {
      return length == 0 ? new byte[0] : store.readRange(PREFIX + name, offset, length);
    } catch (ObjectStoreException e) {
      if (e.getReason() == ObjectStoreException.Reason.MISSING) {
        throw new NoSuchFileException(locateFile(name));
      }
      throw e;
    }
  }

  @Override
  public @Nullable ByteBuf readEnvelope(String name, FileFormat format) throws IOException {
    ByteBuf content;
    try {
      content = Unpooled.wrappedBuffer(readRange(name, 0, Integer.MAX_VALUE));
    } catch (NoSuchFileException _) {
      return null;
    }
    ByteBuf payload = format.findPayload(content);
    if (payload == null) {
      throw new CorruptionException(
          Path.of(locateFile(name)), 0, "the checksum or the version does not match");
    }
    return payload;
  }

  @Override
  public void writeFile(String name, ByteBuf content) throws IOException {
    store.putObject(
        PREFIX + name,
        ByteBufUtil.getBytes(
            content, content.readerIndex(), content.readableBytes(), /* copy= */ false));
  }

  @Override
  public void deleteFiles(List<String> names) throws IOException {
    for (List<String> batch :
        names.stream().gather(Gatherers.windowFixed(ObjectStore.MAX_KEY_COUNT)).toList()) {
      store.deleteObjects(batch.stream().map(name -> PREFIX + name).toList());
    }
  }

  ObjectStore getStore() {
    return store;
  }

  @Override
  public void syncDirectory(String directory) {}

  @Override
  public boolean isShared() {
    return true;
  }

  @Override
  public String locateFile(String name) {
    return store.formatUrl(PREFIX + name);
  }

  private void writeLease(String writerId) throws IOException {
    writeFile(LEASE_DIRECTORY + System.currentTimeMillis() + "-" + writerId, Unpooled.EMPTY_BUFFER);
  }

  private void renewLease(String writerId) {
    try {
      writeLease(writerId);
    } catch (IOException _) {
      // If another writer takes over and deletes chunks, the manifest's writer finds them missing.
    }
  }

  private List<String> listLeases(Predicate<Matcher> filter) throws IOException {
    return listFiles(LEASE_DIRECTORY).stream()
        .map(LEASE_NAME::matcher)
        .filter(lease -> lease.matches() && filter.test(lease))
        .map(lease -> LEASE_DIRECTORY + lease.group())
        .toList();
  }

  private void deleteLeases(Predicate<Matcher> filter) throws IOException {
    deleteFiles(listLeases(filter));
  }
}
