package io.pomelo.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sections of a published checkpoint. They are on the heap and need no release. */
public final class Checkpoint {
  /** The checkpoint of a replica that has published none. */
  public static final Checkpoint EMPTY = new Checkpoint(Map.of());

  private final Map<String, byte[]> sections;

  /** Takes ownership of the arrays in {@code sections}. */
  public Checkpoint(Map<String, byte[]> sections) {
    this.sections = Map.copyOf(sections);
  }

  /** Returns a new view of the section, or null if the checkpoint has none of that name. */
  public @Nullable ByteBuf getSection(String name) {
    byte[] content = sections.get(name);
    return content == null ? null : Unpooled.wrappedBuffer(content);
  }
}
