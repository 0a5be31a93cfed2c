package io.pomelo.protocol.move;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The message with which the source of a move rejects a record after the handover. It tells the
 * producer the decision before the controller has published it.
 */
public final class MovedShard {
  private static final String PREFIX = "the shard was handed over in move ";
  private static final Pattern MESSAGE = Pattern.compile(PREFIX + "(\\p{XDigit}{1,16})");

  private MovedShard() {}

  public static String formatMessage(long moveId) {
    return PREFIX + Long.toHexString(moveId);
  }

  /** Returns the id of the move that {@code message} names, if it is such a rejection's. */
  public static OptionalLong findMoveId(String message) {
    Matcher matcher = MESSAGE.matcher(message);
    return matcher.matches()
        ? OptionalLong.of(Long.parseUnsignedLong(matcher.group(1), 16))
        : OptionalLong.empty();
  }
}
