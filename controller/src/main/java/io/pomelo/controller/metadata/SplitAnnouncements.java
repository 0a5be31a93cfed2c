package io.pomelo.controller.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.AnnouncedQueues;
import java.util.List;

/**
 * A command of the controller's leader that replaces the {@link AnnouncedQueues} of all topics. It
 * needs format version 5.
 */
public record SplitAnnouncements(List<Entry> entries) implements Encodable {
  public static final int COMMAND_TYPE = 233;

  /** {@code value} is the result of {@link AnnouncedQueues#formatValue}. */
  public record Entry(String topic, String value) implements Encodable {
    static Entry decode(ByteBuf source) {
      return new Entry(Wire.readString(source), Wire.readString(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeString(target, topic);
      Wire.writeString(target, value);
    }
  }

  public static SplitAnnouncements decode(ByteBuf source) {
    return new SplitAnnouncements(Wire.readList(source, Entry::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, entries);
  }
}
