package io.pomelo.protocol.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.security.NamePatterns;
import java.util.List;

/**
 * Cancels timers or decides transactions by the ids that group {@code originGroupId} gave them,
 * wherever they are now. It is idempotent.
 *
 * @param scope the topics of the timers, or the producer groups of the transactions, that the
 *     request may affect. For a credential, the broker replaces it with that of its permissions
 */
public record OwnerRequest(int originGroupId, List<Item> items, NamePatterns scope)
    implements Encodable {
  public static final int MAX_ITEMS = 4096;

  /**
   * {@code argument} is a timer's due time, or 1 to commit a transaction or to acknowledge an
   * attempt, and 0 to roll back or to settle it.
   */
  public record Item(long recordId, long argument) implements Encodable {
    public static Item ofDecision(long recordId, boolean commit) {
      return new Item(recordId, commit ? 1 : 0);
    }

    static Item decode(ByteBuf source) {
      return new Item(source.readLong(), source.readLong());
    }

    public boolean isCommit() {
      return argument == 1;
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(recordId).writeLong(argument);
    }
  }

  public static OwnerRequest decode(ByteBuf source) {
    return new OwnerRequest(
        Wire.readVarInt(source),
        Wire.readList(source, MAX_ITEMS, Item::decode),
        NamePatterns.decode(source));
  }

  public GlobalRecordId getId(Item item) {
    return new GlobalRecordId(originGroupId, item.recordId());
  }

  public OwnerRequest withScope(NamePatterns newScope) {
    return new OwnerRequest(originGroupId, items, newScope);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, originGroupId);
    Wire.writeList(target, items);
    scope.encode(target);
  }
}
