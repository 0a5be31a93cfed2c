package io.pomelo.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.FormatVersion;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sections of a published checkpoint. They are on the heap and need no release. */
public final class Checkpoint {
  /** The checkpoint of a replica that has published none. */
  public static final Checkpoint EMPTY = new Checkpoint(Map.of());

  static final String FORMAT_VERSION_SECTION = "format-version";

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

  /** Returns the group's {@link FormatVersion} at the checkpoint's position. */
  public int getFormatVersion() {
    return decodeFormatVersion(getSection(FORMAT_VERSION_SECTION));
  }

  static int decodeFormatVersion(@Nullable ByteBuf section) {
    return section == null ? FormatVersion.V1 : section.getInt(section.readerIndex());
  }
}
