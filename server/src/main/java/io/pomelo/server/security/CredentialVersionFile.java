package io.pomelo.server.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.queue.MetadataCommands;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.raft.export.ReplicaExport;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.WriteQueue;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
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

  /** See {@link ReplicaExport#scanCommands}. */
  @FunctionalInterface
  public interface LogScanner {
    void scanCommands(Map<Integer, Consumer<ByteBuf>> visitorsByType, Consumer<Boolean> completion);
  }

  private final ChecksummedFile file;
  private final WriteQueue writes;
  private long version;
  private boolean isScanStarted;
  private boolean isScanEnded;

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
   * On its first call, searches the log for a version that the previous process enforced before it
   * had written the file. A replica applies only commands that are durable in its own log.
   */
  public void scanLog(LogScanner log) {
    if (!isScanStarted) {
      isScanStarted = true;
      log.scanCommands(
          MetadataCommands.createVisitors(
              update -> {
                CredentialTable logged = update.credentials();
                if (logged != null && logged.version() > version) {
                  storeVersion(logged.version());
                }
              }),
          isComplete -> {
            version = isComplete ? version : Long.MAX_VALUE;
            isScanEnded = true;
          });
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
      storeVersion(newVersion);
    }
    return newVersion == version && (isScanEnded || isCurrent);
  }

  /** Stores the version of credentials that the node has copied from another node. */
  public void raiseVersion(long newVersion) {
    if (newVersion > version) {
      storeVersion(newVersion);
    }
  }

  private void storeVersion(long newVersion) {
    version = newVersion;
    writes.submitTask(() -> file.write(target -> target.writeLong(newVersion)));
  }
}
