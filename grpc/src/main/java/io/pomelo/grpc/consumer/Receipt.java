package io.pomelo.grpc.consumer;

import io.pomelo.grpc.transport.GrpcClient;
import io.pomelo.grpc.transport.GrpcConnection;
import io.pomelo.grpc.transport.PingProbe;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A message that a client has received, and that is invisible to the rest of its group. */
final class Receipt {
  /** A client that has only lost its connection still handles its messages, and may reconnect. */
  private static final long RECONNECT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final ReceiptTable table;
  private final String handle;
  private final long sequence;
  private final OfferedMessage offer;
  private final String attemptId;

  private final GrpcClient client;

  /**
   * The connection for whose lifetime the message stays invisible, if it is renewed automatically.
   */
  private final @Nullable GrpcConnection renewingConnection;

  private final boolean expectsPingAnswers;

  private final long sentNanos;
  private final long responseDeadlineNanos;

  private long expiryNanos;

  Receipt(
      ReceiptTable table,
      String handle,
      long sequence,
      OfferedMessage offer,
      Poll poll,
      long nowNanos) {
    this.table = table;
    this.handle = handle;
    this.sequence = sequence;
    this.offer = offer;
    attemptId = poll.attemptId();
    client = poll.client();
    expectsPingAnswers = poll.expectsPingAnswers();
    sentNanos = nowNanos;
    responseDeadlineNanos = poll.getDeadlineNanos();
    renewingConnection = poll.isAutoRenewed() ? poll.call().getConnection() : null;
    expiryNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(poll.invisibleMs());
  }

  String getHandle() {
    return handle;
  }

  long getSequence() {
    return sequence;
  }

  String getAttemptId() {
    return attemptId;
  }

  GrpcClient getClient() {
    return client;
  }

  long getSentNanos() {
    return sentNanos;
  }

  OfferedMessage getOffer() {
    return offer;
  }

  boolean isAutoRenewed() {
    return renewingConnection != null;
  }

  /** Returns whether the acknowledgement will be committed, or false once {@code isAbandoned}. */
  CompletableFuture<Boolean> acknowledgeMessage(BooleanSupplier isAbandoned) {
    return table.acknowledgeReceipt(this, isAbandoned);
  }

  /** From a push consumer, this reports a failure, and the group's settings give the delay. */
  void changeInvisibleDuration(long invisibleMs, long nowNanos) {
    if (renewingConnection != null) {
      table.failReceipt(this);
    } else {
      expiryNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(invisibleMs);
    }
  }

  /** {@code attempt} includes the retries that the client has made by itself. */
  void reportFailure(int attempt) {
    offer.raiseAttempt(attempt);
    table.failReceipt(this);
  }

  /**
   * Returns whether a push consumer that sends no attempt id has missed the deadline of its poll.
   * It has then discarded the response, and will never return the message.
   */
  boolean isResponseLost(long nowNanos) {
    return renewingConnection != null
        && attemptId.isEmpty()
        && nowNanos - responseDeadlineNanos >= 0
        && renewingConnection.isOpen()
        && !renewingConnection.getProbe().isConfirmedAfter(sentNanos);
  }

  /**
   * Shortens the invisibility of a disconnected or silent client's message, and returns whether it
   * has ended.
   */
  boolean checkExpiry(long nowNanos) {
    if (renewingConnection != null && expiryNanos - nowNanos > RECONNECT_NANOS) {
      PingProbe probe = renewingConnection.getProbe();
      probe.sendPingIfDue(nowNanos);
      if (!renewingConnection.isOpen() || client.isTerminated()) {
        expiryNanos = nowNanos + RECONNECT_NANOS;
      } else if (expectsPingAnswers && probe.getSilenceNanos(nowNanos) >= RECONNECT_NANOS) {
        return true;
      }
    }
    return nowNanos - expiryNanos >= 0;
  }
}
