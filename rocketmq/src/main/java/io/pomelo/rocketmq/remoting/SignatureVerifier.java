package io.pomelo.rocketmq.remoting;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.security.ConnectionLogin;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Secret;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the ACL signatures of one connection: an HMAC of the other header values, in key order,
 * and the body. It covers neither a nonce nor the request code, so only TLS prevents a replay.
 */
final class SignatureVerifier {
  private static final String ALGORITHM = "HmacSHA1";
  private static final String ACCESS_KEY_FIELD = "AccessKey";
  private static final String SIGNATURE_FIELD = "Signature";

  private final ConnectionLogin login;
  private @Nullable Mac mac;
  private @Nullable Secret macSecret;

  SignatureVerifier(ConnectionLogin login) {
    this.login = login;
  }

  ConnectionLogin getLogin() {
    return login;
  }

  /** Returns the signer of a request, or throws {@link PomeloException}. */
  Principal verifyRequest(Map<String, String> fields, byte[] body) {
    String name = fields.get(ACCESS_KEY_FIELD);
    Map<String, String> signedFields = new TreeMap<>(fields);
    String signature = signedFields.remove(SIGNATURE_FIELD);
    if (name == null || signature == null) {
      throw new PomeloException(
          ErrorCode.UNAUTHENTICATED,
          "the node requires TLS and a credential; the request has no AccessKey and Signature");
    }
    byte[] values = String.join("", signedFields.values()).getBytes(UTF_8);
    return login.verifySignature(
        name,
        secret ->
            MessageDigest.isEqual(
                computeSignature(secret, values, body), signature.getBytes(UTF_8)));
  }

  private byte[] computeSignature(Secret secret, byte[] values, byte[] body) {
    if (mac == null || !secret.equals(macSecret)) {
      try {
        mac = Mac.getInstance(ALGORITHM);
        mac.init(new SecretKeySpec(secret.value().getBytes(UTF_8), ALGORITHM));
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
      macSecret = secret;
    }
    mac.update(values);
    return Base64.getEncoder().encode(mac.doFinal(body));
  }
}
