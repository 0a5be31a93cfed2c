package io.pomelo.client;

import java.util.List;

/**
 * Processes delivered messages in batches, for example with one database transaction for each. It
 * may block, and is called from several threads at once.
 */
@FunctionalInterface
public interface BatchHandler {
  /**
   * Processes one batch. Returning acknowledges all of its messages, and throwing none of them.
   *
   * @param messages an unmodifiable list of at least one message. With an ordered consumer, it has
   *     each key's messages in order, and no concurrent call has a message of the same key.
   * @throws StopConsumingException to close the consumer without acknowledging the messages
   * @throws Exception to have the messages delivered again after a backoff, each in a batch of its
   *     own, so that an invalid message blocks only its key
   */
  void handleBatch(List<ReceivedMessage> messages) throws Exception;
}
