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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Backups under {@code backups/} in a cluster's object store. */
final class StoredBackupFiles implements BackupFiles {
  private static final String PREFIX = "backups/";

  private final ObjectStore store;

  /** The chunks that existed at the first {@link #hasFile}, which saves a request for each. */
  private @Nullable Set<String> chunkNames;

  private volatile @Nullable BackupLease lease;

  StoredBackupFiles(ObjectStore store) {
    this.store = store;
  }

  @Override
  public Closeable lockForWriting() throws IOException {
    BackupLease acquired = BackupLease.acquireLease(store, PREFIX);
    lease = acquired;
    return acquired;
  }

  @Override
  public void confirmLock() throws IOException {
    Objects.requireNonNull(lease, "the backups are not locked").renewLease();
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

  /** A writer can lose its lease at any time, so the store decides which of two files exists. */
  @Override
  public void createFile(String name, ByteBuf content) throws IOException {
    byte[] bytes = ByteBufUtil.getBytes(content);
    store.putObjectIfAbsent(PREFIX + name, bytes);
    if (!Arrays.equals(readRange(name, 0, bytes.length + 1), bytes)) {
      throw new IOException(
          "another command has written " + locateFile(name) + "; repeat this one");
    }
    try {
      confirmLock();
    } catch (IOException e) {
      // The next writer may have deleted the files that it refers to.
      store.deleteObjects(List.of(PREFIX + name));
      throw e;
    }
  }

  @Override
  public void deleteFiles(List<String> names) throws IOException {
    for (List<String> batch :
        names.stream().gather(Gatherers.windowFixed(ObjectStore.MAX_KEY_COUNT)).toList()) {
      confirmLock();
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
}
