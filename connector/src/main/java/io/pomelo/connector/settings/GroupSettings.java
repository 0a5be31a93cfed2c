package io.pomelo.connector.settings;

import io.pomelo.connector.message.DueTimes;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.metadata.ClusterMetadata;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The settings that gRPC consumers receive from the server. They are attributes of the group's
 * retry topic, and are deleted with it.
 *
 * @param isFifo whether a key's next message waits for the acknowledgement of the previous one
 * @param maxAttempts the deliveries after which a failing message is dead-lettered
 * @param retryDelaysMs a push consumer's delay after each failure; the last one repeats
 */
public record GroupSettings(boolean isFifo, int maxAttempts, List<Long> retryDelaysMs) {
  public static final int UNLIMITED_ATTEMPTS = Integer.MAX_VALUE;

  /** RocketMQ's 16 retries. */
  public static final int DEFAULT_ATTEMPTS = 17;

  private static final String FIFO = "fifo";
  private static final String MAX_ATTEMPTS = "max-attempts";
  private static final String RETRY_DELAYS = "retry-delays-ms";
  private static final long MAX_RETRY_DELAY_MS = TimeUnit.HOURS.toMillis(12);
  private static final Pattern NUMBER = Pattern.compile("\\d{1,10}");

  private static final GroupSettings DEFAULT =
      new GroupSettings(
          false,
          DEFAULT_ATTEMPTS,
          IntStream.range(1, DEFAULT_ATTEMPTS)
              .mapToObj(level -> DueTimes.addLevelDelay(level, 0))
              .toList());
  private static final GroupSettings FIFO_DEFAULT =
      new GroupSettings(true, UNLIMITED_ATTEMPTS, DEFAULT.retryDelaysMs.subList(0, 4));

  public static GroupSettings getDefault(boolean isFifo) {
    return isFifo ? FIFO_DEFAULT : DEFAULT;
  }

  /** Returns the group's settings. An attribute without a number has its default. */
  public static GroupSettings read(ClusterMetadata metadata, String group) {
    Map<String, String> values =
        metadata.getAttributes().getValues(TopicNames.getRetryTopic(group));
    GroupSettings defaults = getDefault(Boolean.parseBoolean(values.get(FIFO)));
    List<Long> attempts = parseNumbers(values.get(MAX_ATTEMPTS), UNLIMITED_ATTEMPTS);
    List<Long> delaysMs = parseNumbers(values.get(RETRY_DELAYS), MAX_RETRY_DELAY_MS);
    return new GroupSettings(
        defaults.isFifo,
        attempts.isEmpty() ? defaults.maxAttempts : attempts.getFirst().intValue(),
        delaysMs.isEmpty() ? defaults.retryDelaysMs : delaysMs);
  }

  /**
   * Returns the attributes that store these settings, or throws INVALID_ARGUMENT. A default is
   * empty.
   */
  public Map<String, String> toAttributes() {
    if (maxAttempts < 1
        || retryDelaysMs.isEmpty()
        || retryDelaysMs.stream()
            .anyMatch(delayMs -> delayMs < 1 || delayMs > MAX_RETRY_DELAY_MS)) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "the attempt limit %d must be positive, and the retry delays %s from 1 to %d ms"
              .formatted(maxAttempts, retryDelaysMs, MAX_RETRY_DELAY_MS));
    }
    GroupSettings defaults = getDefault(isFifo);
    return Map.of(
        FIFO,
        isFifo ? "true" : "",
        MAX_ATTEMPTS,
        maxAttempts == defaults.maxAttempts ? "" : Integer.toString(maxAttempts),
        RETRY_DELAYS,
        retryDelaysMs.equals(defaults.retryDelaysMs)
            ? ""
            : retryDelaysMs.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  private static List<Long> parseNumbers(@Nullable String text, long max) {
    return text == null
        ? List.of()
        : NUMBER
            .matcher(text)
            .results()
            .map(number -> Math.clamp(Long.parseLong(number.group()), 1, max))
            .toList();
  }
}
