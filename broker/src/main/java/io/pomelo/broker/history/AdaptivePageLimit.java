package io.pomelo.broker.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.NodeRequestSender;

/**
 * Reduces the pages that a group requests from another until they arrive within their timeout. A
 * timeout discards the source's work, so a repetition of the same size could fail forever.
 */
public final class AdaptivePageLimit {
  /** Reduces the largest page to a single record. */
  private static final int MAX_SHIFT = 15;

  private static final int SHIFT_PER_TIMEOUT = 3;

  // After a response within these times, a page of twice or 8 times the size takes half of the
  // shortest timeout.
  private static final long FAST_RESPONSE_MS = 500;
  private static final long IMMEDIATE_RESPONSE_MS = 125;

  private final Clock clock;
  private int shift;

  public AdaptivePageLimit(Clock clock) {
    this.clock = clock;
  }

  /** Returns the current fraction of {@code maxSize}, which is positive if that is. */
  public int limitSize(int maxSize) {
    return Math.ceilDiv(maxSize, 1 << shift);
  }

  /** Returns a callback for a request that is sent now, which adjusts the limit first. */
  public NodeRequestSender.Callback measureRequest(NodeRequestSender.Callback callback) {
    long startMs = clock.getMonotonicMs();
    int startShift = shift;
    return new NodeRequestSender.Callback() {
      @Override
      public void onResponse(ByteBuf response) {
        shift =
            Math.clamp(startShift + getShiftChange(clock.getMonotonicMs() - startMs), 0, MAX_SHIFT);
        callback.onResponse(response);
      }

      @Override
      public void onFailure(ErrorCode errorCode, ErrorResponse error) {
        if (errorCode == ErrorCode.TIMEOUT) {
          shift = Math.min(MAX_SHIFT, startShift + SHIFT_PER_TIMEOUT);
        }
        callback.onFailure(errorCode, error);
      }
    };
  }

  private static int getShiftChange(long durationMs) {
    if (durationMs <= IMMEDIATE_RESPONSE_MS) {
      return -SHIFT_PER_TIMEOUT;
    }
    return durationMs <= FAST_RESPONSE_MS ? -1 : 0;
  }
}
