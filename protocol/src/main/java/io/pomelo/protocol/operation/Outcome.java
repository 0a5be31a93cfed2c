package io.pomelo.protocol.operation;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;

/**
 * How a step or an operation has ended.
 *
 * @param errorCode {@link ErrorCode#NONE} for a success
 * @param message the cause of a failure, or the result of a success if it has one
 */
public record Outcome(ErrorCode errorCode, String message) implements Encodable {
  public static final Outcome SUCCESS = new Outcome(ErrorCode.NONE, "");

  public static Outcome fromFailure(PomeloException failure) {
    return new Outcome(failure.getErrorCode(), String.valueOf(failure.getMessage()));
  }

  public static Outcome decode(ByteBuf source) {
    return new Outcome(Wire.readErrorCode(source), Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeErrorCode(target, errorCode);
    Wire.writeString(target, message);
  }

  public boolean isSuccess() {
    return errorCode == ErrorCode.NONE;
  }
}
