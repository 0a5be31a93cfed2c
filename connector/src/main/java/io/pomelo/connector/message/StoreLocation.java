package io.pomelo.connector.message;

/**
 * Where and when a message was stored, in RocketMQ's terms.
 *
 * @param queueNumber the queue's number in its topic and broker
 * @param position the log position, which clients know as the commit log offset
 */
public record StoreLocation(
    String topic,
    int topicId,
    int queueNumber,
    long offset,
    long position,
    HostAddress storeHost,
    long storedAtMs) {
  /** The offset of a message that is not in its queue, or whose offset is not known. */
  public static final long NO_OFFSET = -1;
}
