package io.pomelo.client.consumer.dispatch;

import io.pomelo.client.consumer.queue.KeyFifo;
import org.jspecify.annotations.Nullable;

/** What a {@link HandlerDispatcher} needs to know of the keys in all of its consumer's queues. */
public interface ConsumerKeys {

  /** Returns a FIFO of the same topic and key that is running in another queue. */
  @Nullable KeyFifo findRunningFifoOfKey(KeyFifo fifo);
}
