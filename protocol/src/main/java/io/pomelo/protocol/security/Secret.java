package io.pomelo.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;

/** A credential's secret, which {@link #toString} omits so that no log or error can contain it. */
public record Secret(String value) implements Encodable {
  private static final int RANDOM_BYTES = 24;

  public static Secret generateRandom() {
    byte[] bytes = new byte[RANDOM_BYTES];
    new SecureRandom().nextBytes(bytes);
    return new Secret(HexFormat.of().formatHex(bytes));
  }

  public static Secret decode(ByteBuf source) {
    return new Secret(Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, value);
  }

  /** Returns the SHA-256 in hexadecimal. Secrets are random, so they need no salt or slow hash. */
  public String computeHash() {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(value.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public String toString() {
    return "(secret)";
  }
}
