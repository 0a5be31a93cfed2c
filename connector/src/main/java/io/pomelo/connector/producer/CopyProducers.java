package io.pomelo.connector.producer;

import io.pomelo.client.Message;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.protocol.Limits;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Separates the copies whose properties exceed the limit of a send from all other messages. A
 * leader of release 0.2.0 refuses the whole batch of such a copy.
 */
public final class CopyProducers {
  private static final long BUFFER_BYTES = 2L * Limits.MAX_BATCH_BYTES;

  private final ClusterClient cluster;
  private @Nullable BatchingProducer separateProducer;

  public CopyProducers(ClusterClient cluster) {
    this.cluster = cluster;
  }

  /** Returns empty if {@code copy} may share a producer with other messages. */
  public Optional<BatchingProducer> findSeparateProducer(Message copy) {
    if (copy.getContent().getPropertiesSize() <= Limits.MAX_PROPERTIES_BYTES) {
      return Optional.empty();
    }
    if (separateProducer == null) {
      separateProducer =
          new BatchingProducer(
              cluster,
              ProducerOptions.DEFAULT
                  .withSendTimeout(cluster.getRequestTimeout())
                  .withBlockWhenFull(false)
                  .withBufferBytes(BUFFER_BYTES));
    }
    return Optional.of(separateProducer);
  }
}
