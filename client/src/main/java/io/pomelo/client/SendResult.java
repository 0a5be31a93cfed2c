package io.pomelo.client;

import java.util.Optional;

/** The acknowledgement of a message that is on disk on a majority of its broker group. */
public interface SendResult {
  /** Returns the id that consumers receive with the message. */
  String getMessageId();

  /** Returns the due time in epoch milliseconds, or 0 if the message is not delayed. */
  long getDeliverAtMs();

  /** Returns the argument for {@link Producer#cancelTimer}, if the message is delayed. */
  Optional<String> getTimerHandle();
}
