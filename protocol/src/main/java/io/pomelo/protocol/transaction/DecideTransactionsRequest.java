package io.pomelo.protocol.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.security.NamePatterns;
import java.util.List;

/**
 * Commits or rolls back transactions. It is idempotent and needs no session.
 *
 * @param producerGroups the groups whose transactions the request may decide. For a credential, the
 *     broker replaces them with those of its permissions.
 */
public record DecideTransactionsRequest(List<Decision> decisions, NamePatterns producerGroups)
    implements Encodable {
  public static final int MAX_DECISIONS = 4096;

  /** Commits the transaction at {@code position}, or rolls it back if {@code commit} is false. */
  public record Decision(long position, boolean commit) implements Encodable {
    static Decision decode(ByteBuf source) {
      return new Decision(source.readLong(), source.readBoolean());
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(position).writeBoolean(commit);
    }
  }

  public DecideTransactionsRequest(List<Decision> decisions) {
    this(decisions, NamePatterns.ALL);
  }

  public static DecideTransactionsRequest decode(ByteBuf source) {
    return new DecideTransactionsRequest(
        Wire.readList(source, MAX_DECISIONS, Decision::decode), NamePatterns.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, decisions);
    producerGroups.encode(target);
  }
}
