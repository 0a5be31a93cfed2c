package io.pomelo.cli.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.pomelo.client.MessageDetails;
import io.pomelo.protocol.inspection.GroupDelivery;
import io.pomelo.protocol.inspection.HandlerFailure;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts messages to what is printed. JSON has all fields and epoch times; a table has fewer, in
 * UTC.
 */
final class MessageViews {
  private static final int MAX_CELL_LENGTH = 40;
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  record MessageJson(
      String messageId,
      String state,
      String topic,
      int queue,
      @Nullable Long offset,
      @Nullable String transactionId,
      @Nullable String timerHandle,
      List<GroupDelivery> deliveries,
      long createdAtMs,
      @Nullable Long deliverAtMs,
      @Nullable String key,
      @Nullable String tag,
      Map<String, String> properties,
      int bodySize,
      String body,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String bodyBase64) {}

  record MessageRow(
      String time,
      String messageId,
      String topic,
      @Nullable String key,
      String body,
      String state) {}

  record MessageFields(
      String messageId,
      String state,
      String topic,
      int queue,
      @Nullable Long offset,
      String createdAt,
      @Nullable String deliverAt,
      @Nullable String timerHandle,
      @Nullable String key,
      @Nullable String tag,
      Map<String, String> properties,
      int bodySize,
      String body) {}

  private MessageViews() {}

  static MessageJson toJson(MessageDetails message) {
    String body = new String(message.body(), UTF_8);
    boolean isText = Arrays.equals(body.getBytes(UTF_8), message.body());
    return new MessageJson(
        message.messageId(),
        formatState(message),
        message.topic(),
        message.queue(),
        message.offset(),
        message.transactionId(),
        message.timerHandle(),
        message.deliveries(),
        message.createdAtMs(),
        message.deliverAtMs() == 0 ? null : message.deliverAtMs(),
        convertEmptyToNull(message.key()),
        convertEmptyToNull(message.tag()),
        message.properties(),
        message.bodySize(),
        body,
        isText ? null : Base64.getEncoder().encodeToString(message.body()));
  }

  static MessageRow toRow(MessageDetails message) {
    return new MessageRow(
        formatTime(message.getTimeMs()),
        message.messageId(),
        message.topic(),
        convertEmptyToNull(message.key()),
        abbreviateBody(message),
        explainState(message));
  }

  static MessageFields toFields(MessageDetails message) {
    return new MessageFields(
        message.messageId(),
        explainState(message),
        message.topic(),
        message.queue(),
        message.offset(),
        formatTime(message.createdAtMs()),
        message.deliverAtMs() == 0 ? null : formatTime(message.deliverAtMs()),
        message.timerHandle(),
        convertEmptyToNull(message.key()),
        convertEmptyToNull(message.tag()),
        message.properties(),
        message.bodySize(),
        new String(message.body(), UTF_8));
  }

  static String formatTime(long epochMs) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(epochMs));
  }

  static String formatState(MessageDetails message) {
    return message.state().name().toLowerCase(Locale.ROOT);
  }

  static String abbreviateBody(MessageDetails message) {
    String body = new String(message.body(), UTF_8);
    return body.codePointCount(0, body.length()) <= MAX_CELL_LENGTH
        ? body
        : body.substring(0, body.offsetByCodePoints(0, MAX_CELL_LENGTH)) + "...";
  }

  static @Nullable String convertEmptyToNull(String text) {
    return text.isEmpty() ? null : text;
  }

  private static String explainState(MessageDetails message) {
    return formatState(message)
        + switch (message.state()) {
          case HALF -> ": transaction " + message.transactionId() + " is open";
          case WAITING ->
              message.transactionId() == null
                  ? ""
                  : " behind transaction " + message.transactionId();
          case SCHEDULED, CANCELLED -> "";
          case VISIBLE ->
              ": "
                  + (message.deliveries().isEmpty()
                      ? "no group subscribes"
                      : message.deliveries().stream()
                          .map(MessageViews::explainDelivery)
                          .collect(Collectors.joining("; ")));
        };
  }

  private static String explainDelivery(GroupDelivery delivery) {
    HandlerFailure failure = delivery.failure();
    if (failure != null) {
      return "failing in %s (attempt %d: %s)"
          .formatted(delivery.consumerGroup(), failure.attemptCount(), failure.error());
    }
    return (delivery.acknowledged() ? "acknowledged by " : "pending for ")
        + delivery.consumerGroup();
  }
}
