package io.pomelo.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * What the components contribute to one checkpoint. Belongs to the replica thread until it is
 * ready.
 */
final class CheckpointCapture implements CheckpointBuilder {
  private final Consumer<CheckpointCapture> onReady;
  private final Set<String> names = new HashSet<>();
  private final Map<String, SectionWriter> writers = new LinkedHashMap<>();
  private final Map<String, ByteBuf> sections = new LinkedHashMap<>();
  private final List<Runnable> callbacks = new ArrayList<>();
  private int delayCount;

  /** {@code onReady} is called when the last delay is released. */
  CheckpointCapture(Consumer<CheckpointCapture> onReady) {
    this.onReady = onReady;
  }

  @Override
  public void addSection(String name, ByteBuf content) {
    reserveName(name);
    sections.put(name, content);
  }

  @Override
  public void addSection(String name, SectionWriter writer) {
    reserveName(name);
    writers.put(name, writer);
  }

  @Override
  public Runnable delayPublication() {
    delayCount++;
    AtomicBoolean isReleased = new AtomicBoolean();
    return () -> {
      if (isReleased.getAndSet(true)) {
        throw new IllegalStateException("a checkpoint publication delay was released twice");
      }
      if (--delayCount == 0) {
        onReady.accept(this);
      }
    };
  }

  @Override
  public void onPublished(Runnable callback) {
    callbacks.add(callback);
  }

  boolean isDelayed() {
    return delayCount > 0;
  }

  /** Runs the section writers and returns all sections, which this capture still owns. Blocks. */
  Map<String, ByteBuf> completeSections(FileReferences references) throws IOException {
    for (Map.Entry<String, SectionWriter> writer : writers.entrySet()) {
      sections.put(writer.getKey(), writer.getValue().writeSection(references));
    }
    return sections;
  }

  void releaseSections() {
    sections.values().forEach(ByteBuf::release);
    sections.clear();
  }

  void runCallbacks() {
    callbacks.forEach(Runnable::run);
  }

  private void reserveName(String name) {
    if (!names.add(name)) {
      throw new IllegalArgumentException("checkpoint section '" + name + "' was added twice");
    }
  }
}
