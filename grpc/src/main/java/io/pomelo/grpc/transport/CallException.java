package io.pomelo.grpc.transport;

import apache.rocketmq.v2.Code;

/** Refuses a call with one of RocketMQ's status codes. */
public final class CallException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Code code;

  public CallException(Code code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}
