package io.pomelo.raft;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The directories {@code state-N} that hold a state machine's checkpoints and files. The file
 * {@code current-state} names the one in use. A snapshot is downloaded into a new directory and
 * installed by replacing that file, so a crash leaves either the old state or the new one.
 */
final class StateDirectories {
  private static final String PREFIX = "state-";
  private static final FileFormat POINTER_FORMAT = new FileFormat("PCUR", 1);

  private final FileSystem fileSystem;
  private final Path parent;
  private final ChecksummedFile pointerFile;
  private long lastGeneration;

  StateDirectories(FileSystem fileSystem, Path parent) {
    this.fileSystem = fileSystem;
    this.parent = parent;
    pointerFile = new ChecksummedFile(fileSystem, parent.resolve("current-state"), POINTER_FORMAT);
  }

  /** Returns the directory in use, and deletes all others. Blocks. */
  Path recoverCurrent() throws IOException {
    // After a process kill, the pointer's latest replacement may not be durable yet.
    fileSystem.syncDirectory(parent);
    ByteBuf pointer = pointerFile.read();
    String currentName = pointer == null ? PREFIX + 0 : Wire.readString(pointer);
    lastGeneration = Long.parseLong(currentName.substring(PREFIX.length()));
    for (String name : fileSystem.listNames(parent)) {
      if (name.startsWith(PREFIX) && !name.equals(currentName)) {
        fileSystem.deleteRecursively(parent.resolve(name));
      }
    }
    return parent.resolve(currentName);
  }

  /** Returns the path of a directory that does not exist yet. Called on the replica thread. */
  Path allocatePath() {
    return parent.resolve(PREFIX + ++lastGeneration);
  }

  /** Durably makes {@code directory} the one in use. Blocks. */
  void makeCurrent(Path directory) throws IOException {
    pointerFile.write(target -> Wire.writeString(target, parent.relativize(directory).toString()));
  }
}
