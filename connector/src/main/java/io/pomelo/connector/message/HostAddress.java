package io.pomelo.connector.message;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An IPv4 or IPv6 address followed by an i32 port, as messages and their offset ids contain it. */
public final class HostAddress {
  private static final int IPV4_SIZE = 8;
  private static final int IPV6_SIZE = 20;
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  public static final HostAddress UNKNOWN = new HostAddress(new byte[IPV4_SIZE]);

  private final byte[] bytes;
  private @Nullable String hexText;

  private HostAddress(byte[] bytes) {
    this.bytes = bytes;
  }

  public static HostAddress of(InetSocketAddress address) {
    if (address.isUnresolved()) {
      return UNKNOWN;
    }
    byte[] host = address.getAddress().getAddress();
    return new HostAddress(
        ByteBuffer.allocate(host.length + Integer.BYTES)
            .put(host)
            .putInt(address.getPort())
            .array());
  }

  /** Reverses {@link #formatHex}, or throws {@link IllegalArgumentException}. */
  static HostAddress parseHex(String text) {
    byte[] bytes = HEX.parseHex(text);
    if (bytes.length != IPV4_SIZE && bytes.length != IPV6_SIZE) {
      throw new IllegalArgumentException("host address has " + bytes.length + " bytes");
    }
    return new HostAddress(bytes);
  }

  /** Returns the id by which a client asks this host for the record at log {@code position}. */
  public String formatOffsetMessageId(long position) {
    return formatHex() + HEX.toHexDigits(position);
  }

  /** Returns the address without its port. */
  public String formatHost() {
    return NetUtil.bytesToIpAddress(bytes, 0, bytes.length - Integer.BYTES);
  }

  public String formatHex() {
    String text = hexText;
    if (text == null) {
      text = HEX.formatHex(bytes);
      hexText = text;
    }
    return text;
  }

  boolean isIpv6() {
    return bytes.length == IPV6_SIZE;
  }

  int getSize() {
    return bytes.length;
  }

  void writeTo(ByteBuffer target) {
    target.put(bytes);
  }
}
