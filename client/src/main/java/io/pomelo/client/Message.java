package io.pomelo.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** An immutable message to send. It may be sent any number of times. */
public final class Message {
  private final String topic;
  private final RecordContent content;
  private final long delayMs;
  private final long deliverAtMs;
  private final long placementHash;

  private Message(Builder builder, RecordContent content) {
    this.content = content;
    topic = builder.topic;
    delayMs = builder.delayMs;
    deliverAtMs = builder.deliverAtMs;
    placementHash =
        content.getKeyHash() != KeyHash.NO_KEY ? content.getKeyHash() : builder.queueHash;
  }

  public static Builder builder(String topic) {
    return new Builder(topic);
  }

  public String getTopic() {
    return topic;
  }

  /** Returns the key, tag, properties and body in their wire form. */
  public RecordContent getContent() {
    return content;
  }

  /**
   * Returns the 64-bit hash that selects the queue, or {@link KeyHash#NO_KEY} if any queue will do.
   */
  public long getPlacementHash() {
    return placementHash;
  }

  /** Returns the due time of a send at {@code sendTimeMs}, or 0 if the message is not delayed. */
  public long getDeliverAtMs(long sendTimeMs) {
    return delayMs > 0 ? sendTimeMs + delayMs : deliverAtMs;
  }

  /** Collects a message's fields, all of which are optional. Not thread-safe. */
  public static final class Builder {
    private static final byte[] EMPTY_BODY = {};

    /** Above every delay in milliseconds, and every time in epoch seconds before the year 5138. */
    private static final long MIN_DUE_TIME_MS = 100_000_000_000L;

    private final String topic;
    private String key = "";
    private String tag = "";
    private Map<String, String> properties = Map.of();
    private byte[] body = EMPTY_BODY;
    private long queueHash = KeyHash.NO_KEY;
    private long delayMs;
    private long deliverAtMs = MessageRecord.NOT_DELAYED;

    private Builder(String topic) {
      this.topic = Objects.requireNonNull(topic, "topic");
    }

    /** Sets the order key. Messages with an empty key are spread over all queues, in no order. */
    public Builder key(String key) {
      this.key = Objects.requireNonNull(key, "key");
      return this;
    }

    /** Sends a message without a key to {@code queue}, or to its successor once it is sealed. */
    public Builder queue(QueueMetadata queue) {
      queueHash = queue.hashRange().start() << Integer.SIZE | 1;
      return this;
    }

    /** Sets the tag by which subscriptions can filter. */
    public Builder tag(String tag) {
      this.tag = Objects.requireNonNull(tag, "tag");
      return this;
    }

    public Builder property(String name, String value) {
      if (properties.isEmpty()) {
        properties = new LinkedHashMap<>();
      }
      properties.put(Objects.requireNonNull(name, "name"), Objects.requireNonNull(value, "value"));
      return this;
    }

    /** Adds all of {@code properties}. */
    public Builder properties(Map<String, String> properties) {
      properties.forEach(this::property);
      return this;
    }

    /** Sets the properties that carry {@code context} to the consumers. */
    public Builder traceContext(TraceContext context) {
      property(TraceContext.TRACE_PARENT_PROPERTY, context.traceParent());
      if (context.traceState().isEmpty()) {
        properties.remove(TraceContext.TRACE_STATE_PROPERTY);
        return this;
      }
      return property(TraceContext.TRACE_STATE_PROPERTY, context.traceState());
    }

    /** Sets the body without copying it. Do not modify the array until the send has completed. */
    public Builder body(byte[] body) {
      this.body = Objects.requireNonNull(body, "body");
      return this;
    }

    /** Sets the body to the UTF-8 encoding of {@code body}. */
    public Builder body(String body) {
      return body(body.getBytes(UTF_8));
    }

    /** Delivers the message no earlier than {@code delay} after the send call. */
    public Builder delay(Duration delay) {
      delayMs = convertToMillis("delay", delay);
      deliverAtMs = MessageRecord.NOT_DELAYED;
      return this;
    }

    /**
     * Delivers the message no earlier than {@code dueTime}, and at once if that has passed. The
     * epoch itself means no delay.
     *
     * @throws SendRefusedException for any other time before March 1973, which is a value in
     *     another unit or a delay, and would deliver the message at once
     */
    public Builder deliverAt(Instant dueTime) {
      long dueTimeMs =
          convertToMillis(
              "due time", Duration.ofSeconds(dueTime.getEpochSecond(), dueTime.getNano()));
      if (dueTimeMs != MessageRecord.NOT_DELAYED && dueTimeMs < MIN_DUE_TIME_MS) {
        throw new SendRefusedException(
            ErrorCode.INVALID_ARGUMENT,
            "due time is %d ms after the epoch (%s); expected epoch milliseconds, not epoch seconds or a delay"
                .formatted(dueTimeMs, dueTime));
      }
      deliverAtMs = dueTimeMs;
      delayMs = 0;
      return this;
    }

    /** Returns the message, or throws {@link SendRefusedException} if a field exceeds its limit. */
    public Message build() {
      try {
        Limits.checkLimit("delay", delayMs, Limits.MAX_DELAY_MS, "ms");
        int maxPropertiesBytes =
            TopicNames.isRetryTopic(topic) || TopicNames.isDeadLetterTopic(topic)
                ? Limits.MAX_COPY_PROPERTIES_BYTES
                : Limits.MAX_PROPERTIES_BYTES;
        return new Message(this, new RecordContent(key, tag, properties, body, maxPropertiesBytes));
      } catch (PomeloException e) {
        throw new SendRefusedException(e);
      }
    }

    /** Rounds up, so that no message is early, and saturates. */
    private static long convertToMillis(String name, Duration value) {
      long millis = TimeUnit.MILLISECONDS.convert(value);
      if (value.isNegative()) {
        throw new SendRefusedException(
            ErrorCode.INVALID_ARGUMENT, name + " is " + millis + " ms, but must not be negative");
      }
      return millis < Long.MAX_VALUE && Duration.ofMillis(millis).compareTo(value) < 0
          ? millis + 1
          : millis;
    }
  }
}
