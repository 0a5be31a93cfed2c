package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.metadata.MetadataUpdate;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Decodes the commands that carry a metadata update, for code that reads a group's log. */
public final class MetadataCommands {
  private MetadataCommands() {}

  /** Returns, by command type, visitors of bodies that pass the update to {@code visitor}. */
  public static Map<Integer, Consumer<ByteBuf>> createVisitors(Consumer<MetadataUpdate> visitor) {
    return new TreeMap<>(
        Map.of(
            CommandType.UPDATE_METADATA,
            body -> {
              // A command without a body excludes the group.
              if (body.isReadable()) {
                visitor.accept(MetadataUpdate.decode(body));
              }
            },
            CommandType.RESUME_MOVED_QUEUES,
            body -> {
              var _ = ResumedHistories.decode(body);
              visitor.accept(MetadataUpdate.decode(body));
            }));
  }
}
