package io.pomelo.rocketmq.producer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.MessageAdmin;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.MessageSearch;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.rocketmq.message.DueTimes;
import io.pomelo.rocketmq.message.MessageProperties;
import io.pomelo.rocketmq.message.RocketMqMessage;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Describes the timers that earlier attempts of a send may have stored, in any broker group. It is
 * a part of the send's recall handle, and the recall cancels them too.
 *
 * @param fromMs the earliest due time
 * @param toMs the exclusive end of the due times
 * @param bornAtMs the born time of the acknowledged attempt
 */
public record TimerCopies(
    long fromMs, long toMs, long bornAtMs, UUID fingerprint, String orderKey) {
  private static final Pattern TEXT =
      Pattern.compile(
          "(\\d{1,18}):(\\d{1,5}):(\\d{1,18}):(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){4}\\p{XDigit}{8}):((?:\\p{XDigit}{2})*+)");
  private static final int PAGE_SIZE = 256;

  /** Bounds the bodies that one recall reads. A call has three attempts by default. */
  private static final int MAX_COPIES = 8;

  /** Describes the copies of a timer whose first attempt preceded it by {@code ageMs}. */
  public static TimerCopies describeCopies(
      String topic, RocketMqMessage message, long dueTimeMs, long ageMs) {
    // A delay counts from the arrival of each attempt.
    boolean isAbsolute = DueTimes.computeDueTimeMs(message.getProperties(), 0) == dueTimeMs;
    return new TimerCopies(
        isAbsolute ? dueTimeMs : dueTimeMs - ageMs - SendScheduler.ATTEMPT_TIMEOUT_MS,
        dueTimeMs + (isAbsolute ? 1 : SendScheduler.ATTEMPT_TIMEOUT_MS),
        message.getEnvelope().bornAtMs(),
        Fingerprints.hashMessage(topic, message),
        message.getProperty(MessageProperties.SHARDING_KEY));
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
        UUID.fromString(fields.group(4)),
        new String(HexFormat.of().parseHex(fields.group(5)), UTF_8));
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
        + HexFormat.of().formatHex(orderKey.getBytes(UTF_8));
  }

  /** Returns the native handles of the copies, also of those that have fired. */
  CompletableFuture<List<String>> findTimerHandles(
      MessageAdmin messages, String topic, String uniqueKey) {
    MessageSearch search =
        messages.findMessages(new MessageQuery(topic, orderKey, fromMs, toMs, 0));
    return collectMessageIds(search, uniqueKey, new ArrayList<>())
        .thenCompose(
            ids ->
                LeaderRequests.flatMapEach(
                    ids, id -> messages.getMessageAsync(id).thenApply(this::listHandleIfCopy)));
  }

  private CompletableFuture<List<String>> collectMessageIds(
      MessageSearch search, String uniqueKey, List<String> ids) {
    return search
        .readPageAsync(PAGE_SIZE)
        .thenCompose(
            page -> {
              page.stream()
                  .filter(
                      timer ->
                          uniqueKey.equals(timer.properties().get(MessageProperties.UNIQUE_KEY))
                              && convertTimer(timer).getEnvelope().bornAtMs() < bornAtMs)
                  .limit(MAX_COPIES - ids.size())
                  .forEach(timer -> ids.add(timer.messageId()));
              return page.size() < PAGE_SIZE
                  ? CompletableFuture.completedFuture(ids)
                  : collectMessageIds(search, uniqueKey, ids);
            });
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
