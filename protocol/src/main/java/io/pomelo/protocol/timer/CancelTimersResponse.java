package io.pomelo.protocol.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * One result per timer, in order: NONE (it is never delivered), TIMER_ALREADY_FIRED, {@link
 * #UNVERIFIED}, or TIMER_NOT_FOUND (its outcome is no longer remembered, or the handle names no
 * message).
 */
public record CancelTimersResponse(List<ErrorCode> results) implements Encodable {
  /**
   * The cancellation is stored, but the broker could not verify that the handle names a timer.
   * Clients of every release report this code as an unknown outcome.
   */
  public static final ErrorCode UNVERIFIED = ErrorCode.TIMEOUT;

  public static CancelTimersResponse decode(ByteBuf source) {
    return new CancelTimersResponse(Wire.readList(source, Wire::readErrorCode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, results, Wire::writeErrorCode);
  }
}
