package io.pomelo.client;

/** Processes delivered messages. It may block, and is called from several threads at once. */
@FunctionalInterface
public interface MessageHandler {
  /**
   * Processes one message. Returning acknowledges it.
   *
   * @throws StopConsumingException to close the consumer without acknowledging the message
   * @throws Exception to have the message delivered again after a backoff
   */
  void handleMessage(ReceivedMessage message) throws Exception;
}
