package io.pomelo.connector.producer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.MessageSearch;
import io.pomelo.client.inspection.AsyncLoop;
import io.pomelo.client.inspection.ClusterMessageAdmin;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.connector.message.DueTimes;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Describes the timers that earlier attempts of a send may have stored, in any broker group. It is
 * a part of the send's recall handle, and the recall cancels them too.
 *
 * @param fromMs the earliest due time
 * @param toMs the exclusive end of the due times
 * @param bornAtMs the exclusive end of the born times
 * @param callAgeMs how much earlier a copy can be born. An older timer is that of another call
 * @param recordSizes the two sizes that a copy can have. No index has the unique key
 */
public record TimerCopies(
    long fromMs,
    long toMs,
    long bornAtMs,
    long callAgeMs,
    UUID fingerprint,
    String orderKey,
    List<Integer> recordSizes) {
  private static final Pattern TEXT =
      Pattern.compile(
          "(\\d{1,18}):(\\d{1,5}):(\\d{1,18}):(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){4}\\p{XDigit}{8}):((?:\\p{XDigit}{2})*+)"
              + ":(\\d{1,9}):(\\d{1,9}):(\\d{1,9})");

  /** Bounds the bodies that one recall holds at a time. */
  private static final int PAGE_SIZE = 8;

  private static final long MAX_UNIQUE_CALL_AGE_MS = TimeUnit.DAYS.toMillis(1);

  /** Describes the copies of a timer whose first attempt preceded it by {@code ageMs}. */
  public static TimerCopies describeCopies(
      String topic, RocketMqMessage message, long dueTimeMs, long ageMs) {
    // A delay counts from the arrival of each attempt.
    boolean isAbsolute = DueTimes.computeDueTimeMs(message.getProperties(), 0) == dueTimeMs;
    return new TimerCopies(
        isAbsolute ? dueTimeMs : dueTimeMs - ageMs - SendAge.ATTEMPT_TIMEOUT_MS,
        dueTimeMs + (isAbsolute ? 1 : SendAge.ATTEMPT_TIMEOUT_MS),
        message.getEnvelope().bornAtMs(),
        ageMs,
        Fingerprints.hashMessage(topic, message),
        message.getProperty(MessageProperties.SHARDING_KEY),
        message.computeRecordSizes(topic));
  }

  /** Describes the copies of a timer whose id no other call has, and whose due time is absolute. */
  public static TimerCopies describeCopiesOfUniqueCall(
      String topic, RocketMqMessage message, long dueTimeMs) {
    // Some clients repeat the born time of their first attempt.
    return new TimerCopies(
        dueTimeMs,
        dueTimeMs + 1,
        message.getEnvelope().bornAtMs() + 1,
        MAX_UNIQUE_CALL_AGE_MS,
        Fingerprints.hashMessage(topic, message),
        message.getProperty(MessageProperties.SHARDING_KEY),
        message.computeRecordSizes(topic));
  }

  static @Nullable TimerCopies tryParse(String text) {
    Matcher fields = TEXT.matcher(text);
    if (!fields.matches()) {
      return null;
    }
    long fromMs = Long.parseLong(fields.group(1));
    return new TimerCopies(
        fromMs,
        fromMs + Long.parseLong(fields.group(2)),
        Long.parseLong(fields.group(3)),
        Long.parseLong(fields.group(8)),
        UUID.fromString(fields.group(4)),
        new String(HexFormat.of().parseHex(fields.group(5)), UTF_8),
        List.of(Integer.parseInt(fields.group(6)), Integer.parseInt(fields.group(7))));
  }

  String formatText() {
    return fromMs
        + ":"
        + (toMs - fromMs)
        + ":"
        + bornAtMs
        + ":"
        + fingerprint
        + ":"
        + HexFormat.of().formatHex(orderKey.getBytes(UTF_8))
        + ":"
        + recordSizes.getFirst()
        + ":"
        + recordSizes.getLast()
        + ":"
        + callAgeMs;
  }

  /** Returns the native handles of the copies, also of those that have fired. */
  CompletableFuture<List<String>> findTimerHandles(
      ClusterMessageAdmin messages, String topic, String uniqueKey) {
    MessageSearch candidates =
        findCandidates(
            messages,
            topic,
            timer ->
                uniqueKey.equals(timer.properties().get(MessageProperties.UNIQUE_KEY))
                    && isBornEarlierInCall(timer));
    // A reused object's other timers are candidates too, and only their content excludes them.
    List<String> handles = new ArrayList<>();
    return AsyncLoop.repeatStep(
            () ->
                candidates
                    .readPageAsync(PAGE_SIZE)
                    .thenCompose(
                        timers ->
                            LeaderRequests.flatMapEach(
                                    timers,
                                    timer ->
                                        messages
                                            .getMessageAsync(timer.messageId())
                                            .thenApply(this::listHandleIfCopy))
                                .thenAccept(handles::addAll)
                                .thenApply(_ -> timers.size() == PAGE_SIZE)))
        .thenApply(_ -> handles);
  }

  /** Reads each record that the indexes cannot exclude, and tests it with {@code condition}. */
  public MessageSearch findCandidates(
      ClusterMessageAdmin messages, String topic, Predicate<MessageDetails> condition) {
    return messages.findMessagesBySize(
        new MessageQuery(topic, orderKey, fromMs, toMs, 0), recordSizes, condition);
  }

  private boolean isBornEarlierInCall(MessageDetails timer) {
    long intervalMs = bornAtMs - convertTimer(timer).getEnvelope().bornAtMs();
    return intervalMs > 0 && intervalMs <= callAgeMs;
  }

  private List<String> listHandleIfCopy(MessageDetails timer) {
    return timer.timerHandle() != null
            && Fingerprints.hashMessage(timer.topic(), convertTimer(timer)).equals(fingerprint)
        ? List.of(timer.timerHandle())
        : List.of();
  }

  private static RocketMqMessage convertTimer(MessageDetails timer) {
    return RocketMqMessage.fromNative(
        timer::messageId,
        timer.key(),
        timer.tag(),
        timer.properties(),
        timer.createdAtMs(),
        timer.body());
  }
}
