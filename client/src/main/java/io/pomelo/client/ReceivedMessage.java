package io.pomelo.client;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;

/** A delivered message. It stays valid after the handler returns. */
public interface ReceivedMessage {
  /** Returns the id from the producer's send result. Retries keep it. */
  String getMessageId();

  String getTopic();

  /** Returns the order key, or an empty string if the message has none. */
  String getKey();

  /** Returns the tag, or an empty string if the message has none. */
  String getTag();

  Map<String, String> getProperties();

  /** Returns the sender's trace context, if the properties contain a valid one. */
  default Optional<TraceContext> getTraceContext() {
    return TraceContext.fromProperties(getProperties());
  }

  /** Returns a copy of the body. */
  byte[] getBody();

  /** Returns a read-only view of the body from position 0, without copying it. */
  ByteBuffer getBodyBuffer();

  /** Returns the body decoded as UTF-8. */
  String getBodyAsString();

  /** Returns the index in its topic of the queue that delivered the message. */
  int getQueueIndex();

  /** Returns the message's offset in that queue. */
  long getOffset();

  /** Returns the due time in epoch milliseconds, or 0 if the message was not delayed. */
  long getDeliverAtMs();

  /** Returns the send time in epoch milliseconds, by the producer's clock. */
  long getCreatedAtMs();

  /** Returns 1 plus the number of known failed handler calls for this message. */
  int getAttempt();
}
