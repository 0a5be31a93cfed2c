package io.pomelo.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Collects the state of all components at one log position. Its methods are called on the replica
 * thread, during the capture call only. Section names are unique within a checkpoint.
 *
 * <p>Publication waits until every delay is released, runs the section writers in the order of
 * their addition, writes the checkpoint atomically, and then runs the {@link #onPublished}
 * callbacks. The next capture begins only after that.
 */
public interface CheckpointBuilder {
  /** Adds the readable bytes of {@code content}. Ownership of the buffer moves to the builder. */
  void addSection(String name, ByteBuf content);

  /** Adds a section that {@code writer} produces on the background executor. */
  void addSection(String name, SectionWriter writer);

  /** Adds a section that is encoded on the background executor; {@code snapshot} is immutable. */
  default void addSnapshotSection(String name, Encodable snapshot) {
    addSection(
        name,
        _ -> {
          ByteBuf section = Unpooled.buffer();
          snapshot.encode(section);
          return section;
        });
  }

  /** Records the group's version. A build that does not support it refuses the checkpoint. */
  default void addFormatVersion(int formatVersion) {
    addSection(Checkpoint.FORMAT_VERSION_SECTION, Unpooled.copyInt(formatVersion));
  }

  /** Delays publication until the result has been run, once, on the replica thread. */
  Runnable delayPublication();

  /**
   * Runs {@code callback} on the replica thread once the checkpoint is durable. From then on,
   * recovery uses this checkpoint or its predecessor, so files that neither references may be
   * deleted.
   */
  void onPublished(Runnable callback);

  /** Produces a section off the replica thread, from state that no longer changes. */
  @FunctionalInterface
  interface SectionWriter {
    /**
     * Returns the section's bytes, whose ownership moves to the caller. Every file passed to {@code
     * references} must be durable on return, along with its directory entry.
     */
    ByteBuf writeSection(FileReferences references) throws IOException;
  }

  /** Receives the files that a snapshot must include with the checkpoint. */
  @FunctionalInterface
  interface FileReferences {
    /**
     * Declares the first {@code length} bytes of {@code file}, which is below the state directory.
     */
    void addFile(Path file, long length);
  }
}
