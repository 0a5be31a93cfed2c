package io.pomelo.client;

import io.pomelo.protocol.inspection.GroupDelivery;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stored message and its state.
 *
 * @param queue the index in its topic of the queue that holds it, or will
 * @param offset present if the message is visible
 * @param transactionId the transaction that a half or waiting message waits for
 * @param timerHandle present for a delayed message; see {@link Producer#cancelTimer}
 * @param deliveries the progress of each consumer group, if the message is visible
 * @param deliverAtMs 0 unless the message is delayed
 * @param body shorter than {@code bodySize} if it was truncated
 */
@SuppressWarnings("ArrayRecordComponent")
public record MessageDetails(
    String messageId,
    MessageState state,
    String topic,
    int queue,
    @Nullable Long offset,
    @Nullable String transactionId,
    @Nullable String timerHandle,
    List<GroupDelivery> deliveries,
    long createdAtMs,
    long deliverAtMs,
    String key,
    String tag,
    Map<String, String> properties,
    int bodySize,
    byte[] body) {

  /** Returns the send time, or the due time of a delayed message if that is later. */
  public long getTimeMs() {
    return MessageFilter.computeTimeMs(createdAtMs, deliverAtMs);
  }
}
