package io.pomelo.protocol.producer;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The largest batch that fits a credential's quotas. It ends the message of an OVERLOADED error,
 * which a client of an earlier release retries like any other.
 *
 * @param byteCount of the whole PRODUCE body
 */
public record BatchLimit(int messageCount, int byteCount) {
  public static final BatchLimit NONE = new BatchLimit(Integer.MAX_VALUE, Integer.MAX_VALUE);

  private static final Pattern SUFFIX =
      Pattern.compile("a batch may have (\\d{1,9}) messages and (\\d{1,9}) bytes$");
  private static final int MAX_FORMATTED_VALUE = 999_999_999;

  public static Optional<BatchLimit> parseMessage(String message) {
    Matcher matcher = SUFFIX.matcher(message);
    return matcher.find()
        ? Optional.of(
            new BatchLimit(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2))))
        : Optional.empty();
  }

  public boolean isExceededBy(int batchMessageCount, int batchByteCount) {
    return batchMessageCount > messageCount || batchByteCount > byteCount;
  }

  public String formatMessage() {
    return "a batch may have "
        + Math.min(messageCount, MAX_FORMATTED_VALUE)
        + " messages and "
        + Math.min(byteCount, MAX_FORMATTED_VALUE)
        + " bytes";
  }
}
