package io.pomelo.connector.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.protocol.security.Secret;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Computes the HMAC-SHA1 of RocketMQ's access keys, and keeps the last secret's key schedule. */
public final class RequestSigner {
  private static final String ALGORITHM = "HmacSHA1";

  private @Nullable Mac mac;
  private @Nullable Secret macSecret;

  /** Returns the signature of the concatenation of {@code parts}. */
  public byte[] computeSignature(Secret secret, byte[]... parts) {
    if (mac == null || !secret.equals(macSecret)) {
      try {
        mac = Mac.getInstance(ALGORITHM);
        mac.init(new SecretKeySpec(secret.value().getBytes(UTF_8), ALGORITHM));
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
      macSecret = secret;
    }
    for (byte[] part : parts) {
      mac.update(part);
    }
    return mac.doFinal();
  }
}
