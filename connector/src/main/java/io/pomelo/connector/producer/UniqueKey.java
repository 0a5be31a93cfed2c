package io.pomelo.connector.producer;

import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a Remoting client's UNIQ_KEY shows. The client generates it when it first sends a message
 * object, and keeps it for its own retries and for the application's further sends of that object.
 *
 * <pre>
 * hexadecimal: IP address | i16 process | i32 class loader | u32 ms since the month began | i16 counter
 * </pre>
 *
 * @param ageMs the time from the key's generation to the born time of the present attempt
 */
record UniqueKey(String processId, long ageMs) {
  /** An older key does not stem from the present call. */
  static final long MAX_CALL_DURATION_MS = 30_000;

  /** In every time zone, a month begins at a multiple of this. */
  private static final long ZONE_OFFSET_STEP_MS = TimeUnit.MINUTES.toMillis(15);

  private static final int IPV4_LENGTH = 32;
  private static final int IPV6_LENGTH = 56;
  private static final int TIME_LENGTH = 8;
  private static final int COUNTER_LENGTH = 4;

  static @Nullable UniqueKey tryParse(RocketMqMessage message) {
    return tryParse(
        message.getProperty(MessageProperties.UNIQUE_KEY), message.getEnvelope().bornAtMs());
  }

  /** Returns null if {@code text} has another layout. */
  static @Nullable UniqueKey tryParse(String text, long bornAtMs) {
    if ((text.length() != IPV4_LENGTH && text.length() != IPV6_LENGTH)
        || !isHexadecimal(text)
        || bornAtMs <= SendAge.NO_BORN_TIME) {
      return null;
    }
    int timeIndex = text.length() - COUNTER_LENGTH - TIME_LENGTH;
    long timeMs = HexFormat.fromHexDigitsToLong(text, timeIndex, timeIndex + TIME_LENGTH);
    return new UniqueKey(
        text.substring(0, timeIndex), Math.floorMod(bornAtMs - timeMs, ZONE_OFFSET_STEP_MS));
  }

  private static boolean isHexadecimal(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (!HexFormat.isHexDigit(text.charAt(i))) {
        return false;
      }
    }
    return true;
  }
}
