package io.pomelo.migration;

import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;

/** Reads the queues and settings of a cluster's brokers. Thread-safe. */
interface BrokerReader {
  /** In a broker's description: the wheel has fired all enqueued timers of earlier slots. */
  String WHEEL_READ_TIME_MS = "wheelReadTimeMs";

  /** In a broker's description: the wheel has enqueued all timers at lower offsets. */
  String WHEEL_ENQUEUE_OFFSET = "wheelEnqueueOffset";

  long fetchEndOffset(MessageQueue queue);

  /**
   * Returns some messages from {@code offset} on, or none if there is none below {@code endOffset}.
   */
  List<MessageExt> readMessages(MessageQueue queue, long offset, long endOffset);

  /** Returns the settings and the runtime figures of the broker of {@code queue}. */
  Properties describeBroker(MessageQueue queue);

  /**
   * Returns the messages of an offset range in batches, which are read as the stream is consumed.
   */
  default Stream<List<MessageExt>> streamBatches(MessageQueue queue, long offset, long endOffset) {
    return Stream.iterate(
        readMessages(queue, offset, endOffset),
        batch -> !batch.isEmpty(),
        batch -> readMessages(queue, batch.getLast().getQueueOffset() + 1, endOffset));
  }

  default Stream<MessageExt> streamMessages(MessageQueue queue, long offset, long endOffset) {
    return streamBatches(queue, offset, endOffset).flatMap(List::stream);
  }
}
