package io.pomelo.client.producer;

import java.util.function.BooleanSupplier;

/**
 * Says until when a node may store a send that it forwards. Afterward its sender may have repeated
 * it through another node, and sent later messages of its key.
 *
 * @param nanos the end of the sender's timeout on the monotonic clock, which the leader checks too
 * @param isAbandoned whether the sender has stopped waiting earlier. It is called on the event loop
 *     before each transmission, and must stay true once it is
 */
public record SendDeadline(long nanos, BooleanSupplier isAbandoned) {}
