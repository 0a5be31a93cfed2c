package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * One item of REPORT_ATTEMPTS. Its result is NONE or ATTEMPT_WITHDRAWN.
 *
 * @param recordId the timer or half message that the attempt has stored
 */
public record AttemptReport(Kind kind, long recordId) implements Encodable {
  public static final int MAX_ITEMS = 4096;

  /** The ordinals are stored in the log. */
  public enum Kind {
    /** The node acknowledges the attempt if, and only if, the result is NONE. */
    ACKNOWLEDGING,
    /**
     * No recall needs to find the timer: its client has the acknowledgement, or it is cancelled.
     */
    SETTLED
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  public static List<AttemptReport> decodeList(ByteBuf source) {
    return Wire.readList(
        source, MAX_ITEMS, item -> new AttemptReport(Wire.readEnum(item, KINDS), item.readLong()));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeByte(KINDS.indexOf(kind)).writeLong(recordId);
  }
}
