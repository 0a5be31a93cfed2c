package io.pomelo.client.producer;

import io.pomelo.client.SendResult;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.record.MessageRecord;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An acknowledged message. A timer handle is its id, its due time and a checksum of both, joined by
 * hyphens. The broker cancels without reading the timer, so only the checksum keeps an altered
 * handle from being reported as cancelled while its timer fires.
 *
 * @param isTracked whether the broker group expects the reports of the attempt that a node has
 *     forwarded
 */
public record StoredMessage(MessageId id, long deliverAtMs, boolean isTracked)
    implements SendResult {
  private static final Pattern TIMER_HANDLE = Pattern.compile("(.+)-(\\d{1,18})-\\p{XDigit}{8}");

  public StoredMessage(MessageId id, long deliverAtMs) {
    this(id, deliverAtMs, false);
  }

  /**
   * Returns the message that {@code timerHandle} names, or null if the handle is malformed or
   * altered.
   */
  public static @Nullable StoredMessage tryParseTimerHandle(String timerHandle) {
    Matcher matcher = TIMER_HANDLE.matcher(timerHandle.strip());
    MessageId id = matcher.matches() ? MessageId.tryParse(matcher.group(1)) : null;
    if (id == null) {
      return null;
    }
    StoredMessage message = new StoredMessage(id, Long.parseLong(matcher.group(2)));
    return message.formatTimerHandle().equalsIgnoreCase(matcher.group()) ? message : null;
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
        : Optional.of(formatTimerHandle());
  }

  private String formatTimerHandle() {
    String fields = id + "-" + deliverAtMs;
    CRC32C checksum = new CRC32C();
    checksum.update(fields.getBytes(StandardCharsets.US_ASCII));
    return fields + "-" + HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
