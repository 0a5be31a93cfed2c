package io.pomelo.client.producer;

import io.pomelo.client.SendResult;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.record.MessageRecord;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An acknowledged message. A timer handle is its id, a hyphen and its due time. */
record StoredMessage(MessageId id, long deliverAtMs) implements SendResult {
  private static final Pattern TIMER_HANDLE = Pattern.compile("(.+)-(\\d{1,18})");

  /** Returns the message that {@code timerHandle} names, or null if the handle is malformed. */
  static @Nullable StoredMessage tryParseTimerHandle(String timerHandle) {
    Matcher matcher = TIMER_HANDLE.matcher(timerHandle.strip());
    MessageId id = matcher.matches() ? MessageId.tryParse(matcher.group(1)) : null;
    return id == null ? null : new StoredMessage(id, Long.parseLong(matcher.group(2)));
  }

  @Override
  public String getMessageId() {
    return id.toString();
  }

  @Override
  public long getDeliverAtMs() {
    return deliverAtMs;
  }

  @Override
  public Optional<String> getTimerHandle() {
    return deliverAtMs == MessageRecord.NOT_DELAYED
        ? Optional.empty()
        : Optional.of(id + "-" + deliverAtMs);
  }
}
