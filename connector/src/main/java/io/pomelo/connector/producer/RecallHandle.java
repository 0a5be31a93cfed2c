package io.pomelo.connector.producer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.protocol.producer.AcknowledgedAttempt;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The token with which a producer recalls a delayed message. Clients parse it for the broker name,
 * so it has RocketMQ's layout, with the native timer handle in place of the due time.
 *
 * @param attempt null unless the timer's broker group has tracked the send
 * @param mayHaveUntrackedCopy whether an earlier attempt may have stored a timer that no group can
 *     relate to this one
 */
public record RecallHandle(
    String topic,
    String brokerName,
    String timerHandle,
    String uniqueKey,
    @Nullable AcknowledgedAttempt attempt,
    boolean mayHaveUntrackedCopy) {
  private static final String VERSION = "v1";
  private static final String UNTRACKED_MARK = "@?";

  /** The last alternative is the description of copies that release 0.3.0 has appended. */
  private static final Pattern TEXT =
      Pattern.compile(
          "(?s)"
              + VERSION
              + " ([^ ]*) ([^ ]*) ([^ ]*) (.*?)(?: @(\\p{XDigit}{"
              + 2 * AcknowledgedAttempt.SIZE
              + "})"
              + "| (@\\?|\\d+:\\d+:\\d+:[-\\p{XDigit}]{36}:\\p{XDigit}*:\\d+:\\d+:\\d+))?");

  public static RecallHandle parse(String text) {
    Matcher fields = TEXT.matcher(decodeText(text));
    if (!fields.matches()) {
      throw new RefusalException(
          RefusalException.Reason.ILLEGAL_OPERATION,
          "recall handle '" + text + "' was not returned by a send");
    }
    return new RecallHandle(
        fields.group(1),
        fields.group(2),
        fields.group(3),
        fields.group(4),
        fields.group(5) == null
            ? null
            : AcknowledgedAttempt.decode(
                Unpooled.wrappedBuffer(HexFormat.of().parseHex(fields.group(5)))),
        fields.group(6) != null);
  }

  private static String decodeText(String text) {
    try {
      return new String(Base64.getUrlDecoder().decode(text), UTF_8);
    } catch (IllegalArgumentException e) {
      return "";
    }
  }

  public String formatText() {
    String suffix = mayHaveUntrackedCopy ? " " + UNTRACKED_MARK : "";
    if (attempt != null) {
      ByteBuf encoded = Unpooled.buffer(AcknowledgedAttempt.SIZE);
      attempt.encode(encoded);
      suffix = " @" + ByteBufUtil.hexDump(encoded);
    }
    return Base64.getUrlEncoder()
        .encodeToString(
            String.join(" ", VERSION, topic, brokerName, timerHandle, uniqueKey + suffix)
                .getBytes(UTF_8));
  }
}
