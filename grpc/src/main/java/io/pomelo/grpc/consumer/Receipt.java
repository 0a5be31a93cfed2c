package io.pomelo.grpc.consumer;

import io.pomelo.grpc.transport.GrpcConnection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A message that a client has received, and that is invisible to the rest of its group. */
final class Receipt {
  /** A client that has only lost its connection still handles its messages, and may reconnect. */
  private static final long RECONNECT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final ReceiptTable table;
  private final String handle;
  private final Offer offer;
  private final String attemptId;

  /**
   * The connection for whose lifetime the message stays invisible, if it is renewed automatically.
   */
  private final @Nullable GrpcConnection renewingConnection;

  private long expiryNanos;

  Receipt(ReceiptTable table, String handle, Offer offer, Poll poll, long nowNanos) {
    this.table = table;
    this.handle = handle;
    this.offer = offer;
    attemptId = poll.attemptId();
    renewingConnection = poll.isAutoRenewed() ? poll.call().getConnection() : null;
    expiryNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(poll.invisibleMs());
  }

  String getHandle() {
    return handle;
  }

  String getAttemptId() {
    return attemptId;
  }

  Offer getOffer() {
    return offer;
  }

  void acknowledgeMessage() {
    table.acknowledgeReceipt(this);
  }

  /** From a push consumer, this reports a failure, and {@code invisibleMs} is its retry delay. */
  void changeInvisibleDuration(long invisibleMs, long nowNanos) {
    if (renewingConnection != null && !table.isFifo()) {
      table.retryReceipt(this, invisibleMs);
    } else {
      expiryNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(invisibleMs);
    }
  }

  /** {@code attempt} includes the retries that the client has made by itself. */
  void deadLetterMessage(int attempt) {
    offer.raiseAttempt(attempt);
    table.deadLetterReceipt(this);
  }

  /**
   * Shortens the invisibility of a disconnected client's message, and returns whether it has ended.
   */
  boolean checkExpiry(long nowNanos) {
    if (renewingConnection != null
        && !renewingConnection.isOpen()
        && expiryNanos - nowNanos > RECONNECT_NANOS) {
      expiryNanos = nowNanos + RECONNECT_NANOS;
    }
    return nowNanos - expiryNanos >= 0;
  }
}
