package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Part of a result. A page can be empty although more follow, because the work per page is limited.
 *
 * @param next the cursor of the next page, or null if this is the last
 */
public record Page<T extends Encodable>(List<T> items, @Nullable Cursor next) implements Encodable {
  public static <T extends Encodable> Page<T> decode(
      ByteBuf source, Function<ByteBuf, T> itemDecoder) {
    return new Page<>(
        Wire.readList(source, itemDecoder), source.readBoolean() ? Cursor.decode(source) : null);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, items);
    target.writeBoolean(next != null);
    if (next != null) {
      next.encode(target);
    }
  }
}
