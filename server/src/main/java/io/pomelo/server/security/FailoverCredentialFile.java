package io.pomelo.server.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.WriteQueue;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the credentials with which a region took over in a failover. They tell a rejoin which
 * region has made each later change. Used on the replica thread.
 */
public final class FailoverCredentialFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverCredentialFile.class);
  private static final FileFormat FORMAT = new FileFormat("PCRF", 1);

  private final ChecksummedFile file;
  private final WriteQueue writes;
  private long storedFenceTerm;
  private CredentialTable storedTable = CredentialTable.EMPTY;

  public FailoverCredentialFile(
      Path dataDirectory, FileSystem fileSystem, StorageExecutors executors) {
    file = new ChecksummedFile(fileSystem, dataDirectory.resolve("failover-credentials"), FORMAT);
    writes = new WriteQueue(executors, executors.background());
  }

  /** Blocks. */
  public void loadTable() throws IOException {
    try {
      ByteBuf payload = file.read();
      if (payload != null) {
        storedFenceTerm = payload.readLong();
        storedTable = CredentialTable.decode(payload);
      }
    } catch (CorruptionException e) {
      LOGGER.warn("Ignoring the credentials of the last failover: {}", e.getMessage());
    }
  }

  /** A failover raises the metadata's version to its term, and keeps that of the credentials. */
  public void recordMetadata(long fenceTerm, ClusterMetadata metadata) {
    CredentialTable table = metadata.getCredentials();
    if (metadata.getVersion() >= fenceTerm
        && table.version() < fenceTerm
        && (fenceTerm != storedFenceTerm || table.version() > storedTable.version())) {
      storedFenceTerm = fenceTerm;
      storedTable = table;
      writes.submitTask(() -> file.write(target -> table.encode(target.writeLong(fenceTerm))));
    }
  }

  public @Nullable CredentialTable findTable(long fenceTerm) {
    return fenceTerm != 0 && fenceTerm == storedFenceTerm ? storedTable : null;
  }
}
