package io.pomelo.connector.message;

import org.jspecify.annotations.Nullable;

/** The fields of a RocketMQ message that a native record lacks. They are stored as one property. */
public record Envelope(long bornAtMs, HostAddress bornHost, int flag, int reconsumeCount) {
  static final String PROPERTY = "rocketmq.envelope";

  /**
   * Returns null if {@code text} is absent or malformed, since any producer can set the property.
   */
  static @Nullable Envelope tryParse(@Nullable String text) {
    String[] fields = text == null ? new String[0] : text.split(" ", 4);
    try {
      return fields.length < 4
          ? null
          : new Envelope(
              Long.parseLong(fields[0]),
              HostAddress.parseHex(fields[1]),
              Integer.parseInt(fields[2]),
              Integer.parseInt(fields[3]));
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  String formatProperty() {
    return bornAtMs + " " + bornHost.formatHex() + " " + flag + " " + reconsumeCount;
  }
}
