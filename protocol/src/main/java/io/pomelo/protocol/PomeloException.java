package io.pomelo.protocol;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A failure that has an {@link ErrorCode}, and so can be reported to the other end of a request.
 */
public class PomeloException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode errorCode;

  public PomeloException(ErrorCode errorCode, String message) {
    this(errorCode, message, null);
  }

  public PomeloException(ErrorCode errorCode, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.errorCode = errorCode;
  }

  public ErrorCode getErrorCode() {
    return errorCode;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
