package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import java.io.IOException;

/**
 * Receives the result of a read: one call, on the replica thread, after the request has returned.
 */
public interface ReadCallback {
  /** Ownership of {@code content} moves to the callback. */
  void onRead(ByteBuf content);

  /**
   * Reports a {@link LogRangeException} if the log no longer holds the requested bytes, a {@link
   * io.pomelo.storage.CorruptionException} if they are damaged, or another I/O failure.
   */
  void onFailure(IOException failure);
}
