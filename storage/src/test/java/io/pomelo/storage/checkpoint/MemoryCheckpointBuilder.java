package io.pomelo.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Captures one checkpoint in memory, for tests of the components that contribute sections. */
public final class MemoryCheckpointBuilder implements CheckpointBuilder {
  private final Map<String, SectionWriter> writers = new LinkedHashMap<>();
  private final Map<Path, Long> referencedFiles = new LinkedHashMap<>();
  private final List<Runnable> callbacks = new ArrayList<>();
  private int delayCount;

  @Override
  public void addSection(String name, ByteBuf content) {
    addSection(name, references -> content);
  }

  @Override
  public void addSection(String name, SectionWriter writer) {
    if (writers.putIfAbsent(name, writer) != null) {
      throw new IllegalArgumentException("checkpoint section '" + name + "' was added twice");
    }
  }

  @Override
  public Runnable delayPublication() {
    delayCount++;
    return () -> delayCount--;
  }

  @Override
  public void onPublished(Runnable callback) {
    callbacks.add(callback);
  }

  /** Returns whether every delay has been released. */
  public boolean isReady() {
    return delayCount == 0;
  }

  /** Runs the section writers and then the callbacks, on the calling thread. */
  public Checkpoint publish() {
    if (!isReady()) {
      throw new IllegalStateException(delayCount + " publication delays are not released");
    }
    Map<String, byte[]> sections = new HashMap<>();
    writers.forEach(
        (name, writer) -> {
          try {
            ByteBuf content = writer.writeSection(referencedFiles::put);
            sections.put(name, ByteBufUtil.getBytes(content));
            content.release();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    callbacks.forEach(Runnable::run);
    return new Checkpoint(sections);
  }

  /** Returns the length of each file that the published checkpoint references. */
  public Map<Path, Long> getReferencedFiles() {
    return referencedFiles;
  }
}
