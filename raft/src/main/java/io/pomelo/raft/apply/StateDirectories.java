package io.pomelo.raft.apply;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * The directories {@code state-N} that hold a state machine's checkpoints and files. The file
 * {@code current-state} names the one in use. A snapshot is downloaded into a new directory and
 * installed by replacing that file, so a crash leaves either the old state or the new one.
 */
public final class StateDirectories {
  private static final String PREFIX = "state-";
  private static final FileFormat POINTER_FORMAT = new FileFormat("PCUR", 1);

  private final FileSystem fileSystem;
  private final Path parent;
  private final ChecksummedFile pointerFile;
  private long lastGeneration;

  /** What the pointer should hold. After recovery, it belongs to the background executor. */
  private String currentName = PREFIX + 0;

  public StateDirectories(FileSystem fileSystem, Path parent) {
    this.fileSystem = fileSystem;
    this.parent = parent;
    pointerFile = new ChecksummedFile(fileSystem, parent.resolve("current-state"), POINTER_FORMAT);
  }

  /**
   * Returns the directory in use, and deletes all others. {@code damageListener} receives damage to
   * the pointer, which this call repairs. Blocks.
   */
  public Path recoverCurrent(Consumer<CorruptionException> damageListener) throws IOException {
    // After a process kill, the pointer's latest replacement may not be durable yet.
    fileSystem.syncDirectory(parent);
    List<String> names =
        fileSystem.listNames(parent).stream().filter(name -> name.startsWith(PREFIX)).toList();
    try {
      currentName = readPointer(names);
    } catch (CorruptionException e) {
      damageListener.accept(e);
      // Of several directories, any may be incomplete, so the state is rebuilt in a new one.
      currentName =
          names.size() == 1
              ? names.getFirst()
              : PREFIX
                  + (1
                      + names.stream()
                          .mapToLong(StateDirectories::parseGeneration)
                          .max()
                          .orElse(0));
      makeCurrent(parent.resolve(currentName));
    }
    lastGeneration = parseGeneration(currentName);
    for (String name : names) {
      if (!name.equals(currentName)) {
        fileSystem.deleteRecursively(parent.resolve(name));
      }
    }
    return parent.resolve(currentName);
  }

  private String readPointer(List<String> names) throws IOException {
    ByteBuf pointer = pointerFile.read();
    if (pointer != null) {
      return Wire.readString(pointer);
    }
    if (!names.isEmpty() && !names.contains(PREFIX + 0)) {
      throw new CorruptionException(pointerFile.path(), 0, "the file is missing");
    }
    return PREFIX + 0;
  }

  /** Returns whether {@code directory} is the one that no snapshot has replaced. */
  public static boolean isFirstDirectory(Path directory) {
    return directory.endsWith(PREFIX + 0);
  }

  private static long parseGeneration(String name) {
    return Long.parseLong(name.substring(PREFIX.length()));
  }

  /** Returns the path of a directory that does not exist yet. Called on the replica thread. */
  public Path allocatePath() {
    return parent.resolve(PREFIX + ++lastGeneration);
  }

  /** Durably makes {@code directory} the one in use. Blocks. */
  public void makeCurrent(Path directory) throws IOException {
    String name = parent.relativize(directory).toString();
    pointerFile.write(target -> Wire.writeString(target, name));
    currentName = name;
  }

  /** Writes the pointer again if it is damaged or missing. Blocks. */
  public void repairPointer() throws IOException {
    if (parseGeneration(currentName) > 0 || fileSystem.exists(pointerFile.path())) {
      pointerFile.writeIfDamaged(target -> Wire.writeString(target, currentName));
    }
  }
}
