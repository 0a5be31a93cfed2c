package io.pomelo.migration;

import java.util.regex.Pattern;
import org.apache.rocketmq.common.MixAll;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageAccessor;
import org.apache.rocketmq.common.message.MessageExt;

/** Converts a stored message to one that can be sent again under the same message id. */
final class MessageCopies {
  /** These describe the source's storage, or would delay or hold back the copy again. */
  private static final Pattern DROPPED_PROPERTIES =
      Pattern.compile(
          "TIMER_(DELAY_SEC|DELAY_MS|DELAY_LEVEL|DELIVER_MS|ENQUEUE_MS|DEQUEUE_MS|OUT_MS|ROLL_TIMES|ROLL_LABEL)|E_T|DELAY|REAL_TOPIC|REAL_QID"
              + "|TRAN_MSG|TRAN_PREPARED_QUEUE_OFFSET|PGROUP|MIN_OFFSET|MAX_OFFSET|CLUSTER|MSG_REGION|TRACE_ON");

  /** Pomelo removes this property. Without it, the delay follows the attempt count. */
  private static final String RETRY_DUE_TIME = "POMELO_RETRY_DUE_MS";

  private MessageCopies() {}

  static Message copyMessage(MessageExt original, String topic) {
    Message copy = new Message(topic, original.getBody());
    copy.setFlag(original.getFlag());
    original
        .getProperties()
        .forEach(
            (name, value) -> {
              if (!DROPPED_PROPERTIES.matcher(name).matches()) {
                MessageAccessor.putProperty(copy, name, value);
              }
            });
    // All messages of a batch must agree on this.
    copy.setWaitStoreMsgOK(true);
    return copy;
  }

  /** Returns a retry of {@code group}, which the target delivers at {@code dueTimeMs}. */
  static Message copyRetry(MessageExt original, String group, int attempt, long dueTimeMs) {
    Message copy = copyMessage(original, MixAll.getRetryTopic(group));
    MessageAccessor.putProperty(copy, RETRY_DUE_TIME, Long.toString(dueTimeMs));
    MessageAccessor.setReconsumeTime(copy, Integer.toString(attempt));
    MessageAccessor.setMaxReconsumeTimes(copy, Integer.toString(Integer.MAX_VALUE));
    return copy;
  }

  /** Returns a retry above its limit, for which the target creates the dead-letter topic. */
  static Message copyDeadLetter(MessageExt original, String group) {
    Message copy = copyRetry(original, group, Math.max(1, original.getReconsumeTimes()), 0);
    MessageAccessor.setMaxReconsumeTimes(copy, "0");
    return copy;
  }
}
