package io.pomelo.client.consumer.origin;

/**
 * Stands for the handler call of a retry whose original topic this member does not read. The
 * members of a group share one retry topic, but may have different topics and handlers.
 */
public final class UnsubscribedTopicException extends Exception {
  private static final long serialVersionUID = 1;

  public UnsubscribedTopicException(String topic) {
    super(
        "the member that received the retry does not read topic '" + topic + "'",
        null,
        false,
        false);
  }
}
