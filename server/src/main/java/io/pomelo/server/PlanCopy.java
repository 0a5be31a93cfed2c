package io.pomelo.server;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second copy of the plan with which a node has opened its replicas. It names the directory id,
 * because release 0.4.0 leaves the file behind when it erases the replicas. All methods block.
 */
final class PlanCopy {
  static final String FILE_NAME = "plan-copy";

  private static final Logger LOGGER = LoggerFactory.getLogger(PlanCopy.class);
  private static final FileFormat FORMAT = new FileFormat("PPLC", 1);

  private final ChecksummedFile file;
  private final UUID directoryId;

  PlanCopy(Path dataDirectory, FileSystem fileSystem, UUID directoryId) {
    file = new ChecksummedFile(fileSystem, dataDirectory.resolve(FILE_NAME), FORMAT);
    this.directoryId = directoryId;
  }

  /** Returns null if the file is missing, damaged, or of another directory id. */
  @Nullable BootstrapPlan readPlan() throws IOException {
    try {
      ByteBuf payload = file.read();
      return payload != null && Wire.readUuid(payload).equals(directoryId)
          ? BootstrapPlan.decode(payload)
          : null;
    } catch (CorruptionException e) {
      LOGGER.warn("Ignoring the copy of the plan: {}", e.getMessage());
      return null;
    }
  }

  /** A full disk postpones the write until the next call, so that it prevents no start. */
  void updatePlan(BootstrapPlan plan) throws IOException {
    if (plan.equals(readPlan())) {
      return;
    }
    try {
      file.write(
          target -> {
            Wire.writeUuid(target, directoryId);
            plan.encode(target);
          });
    } catch (DiskFullException e) {
      LOGGER.warn("Cannot write the copy of the plan yet: {}", e.getMessage());
    }
  }
}
