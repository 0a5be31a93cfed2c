package io.pomelo.client.producer;

import io.pomelo.protocol.producer.SendAttempt;
import java.util.function.BooleanSupplier;

/**
 * Says until when a node may store a send that it forwards. Afterward its sender may have repeated
 * it through another node, and sent later messages of its key.
 *
 * @param nanos the end of the sender's timeout on the monotonic clock, which the leader checks too
 * @param isAbandoned whether the sender has stopped waiting earlier. It is called on the event loop
 *     before each transmission, and must stay true once it is
 * @param attempt lets the broker group compare the send with those of the sender's other nodes
 */
public record SendDeadline(long nanos, BooleanSupplier isAbandoned, SendAttempt attempt) {
  public SendDeadline(long nanos, BooleanSupplier isAbandoned) {
    this(nanos, isAbandoned, SendAttempt.ANONYMOUS);
  }

  public SendDeadline withAttempt(SendAttempt newAttempt) {
    return new SendDeadline(nanos, isAbandoned, newAttempt);
  }
}
