package io.pomelo.client.consumer.dispatch;

import io.pomelo.client.consumer.queue.KeyFifo;
import io.pomelo.client.consumer.queue.StartedKeys;
import org.jspecify.annotations.Nullable;

/** What a {@link HandlerDispatcher} needs to know of the keys in all of its consumer's queues. */
public interface ConsumerKeys {
  /** Returns null unless the consumer is a reader that starts at the latest. */
  @Nullable StartedKeys getStartedKeys();

  /** Returns a FIFO of the same topic and key that is running in another queue. */
  @Nullable KeyFifo findRunningFifoOfKey(KeyFifo fifo);
}
