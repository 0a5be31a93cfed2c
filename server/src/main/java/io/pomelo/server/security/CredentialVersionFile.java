package io.pomelo.server.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.WriteQueue;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the version of the credentials that a node enforces. A restarted node has only the
 * metadata of its last checkpoint, which may be from before a revocation, until it finds a leader.
 * Used on the replica thread.
 */
public final class CredentialVersionFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(CredentialVersionFile.class);
  private static final FileFormat FORMAT = new FileFormat("PCRV", 1);

  private final ChecksummedFile file;
  private final WriteQueue writes;
  private long version;

  public CredentialVersionFile(
      Path dataDirectory, FileSystem fileSystem, StorageExecutors executors) {
    file = new ChecksummedFile(fileSystem, dataDirectory.resolve("credential-version"), FORMAT);
    writes = new WriteQueue(executors, executors.background());
  }

  /** Reads the version of the previous process. Blocks. */
  public void loadVersion() throws IOException {
    try {
      ByteBuf payload = file.read();
      version = payload == null ? 0 : payload.readLong();
    } catch (CorruptionException e) {
      LOGGER.warn("The node refuses credentials until it has caught up: {}", e.getMessage());
      version = Long.MAX_VALUE;
    }
  }

  /**
   * Returns whether the node may enforce {@code credentials}, and then stores their version.
   *
   * @param isCurrent whether the replica has caught up; a promotion can lower the version
   */
  public boolean tryAdoptVersion(CredentialTable credentials, boolean isCurrent) {
    long newVersion = credentials.version();
    if (newVersion > version || (newVersion < version && isCurrent)) {
      version = newVersion;
      writes.submitTask(() -> file.write(target -> target.writeLong(newVersion)));
    }
    return newVersion == version;
  }
}
