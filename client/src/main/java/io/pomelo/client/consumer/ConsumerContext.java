package io.pomelo.client.consumer;

import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.Clock;
import java.util.function.IntSupplier;

/**
 * What the message sources of one consumer share.
 *
 * @param streamIds returns ids that are unique within the client
 */
record ConsumerContext(
    ClusterClient cluster,
    ConsumerOptions options,
    long memberId,
    StartTime startTime,
    IntSupplier streamIds,
    HandlerPool handlerPool,
    FailureHandler failureHandler,
    StopListener stopListener) {
  ClientRuntime getRuntime() {
    return cluster.getRuntime();
  }

  Clock getClock() {
    return cluster.getRuntime().getClock();
  }
}
