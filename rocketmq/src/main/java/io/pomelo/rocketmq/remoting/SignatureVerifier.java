package io.pomelo.rocketmq.remoting;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.connector.request.RequestSigner;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.security.ConnectionLogin;
import io.pomelo.protocol.security.Principal;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;

/**
 * Verifies the ACL signatures of one connection: an HMAC of the other header values, in key order,
 * and the body. It covers neither a nonce nor the request code, so only TLS prevents a replay.
 */
final class SignatureVerifier {
  private static final String ACCESS_KEY_FIELD = "AccessKey";
  private static final String SIGNATURE_FIELD = "Signature";

  private final ConnectionLogin login;
  private final RequestSigner signer = new RequestSigner();

  SignatureVerifier(ConnectionLogin login) {
    this.login = login;
  }

  ConnectionLogin getLogin() {
    return login;
  }

  /** Returns the signer of a request, or throws {@link PomeloException}. */
  Principal verifyRequest(RemotingHeader header, byte[] body) {
    String name = header.fields().get(ACCESS_KEY_FIELD);
    Map<String, String> signedFields = new TreeMap<>(header.fields());
    if (header.version() <= RemotingHeader.VERSION_4_9_3) {
      // These clients do not sign the flag of a key query.
      signedFields.remove("_UNIQUE_KEY_QUERY");
    }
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
                Base64.getEncoder().encode(signer.computeSignature(secret, values, body)),
                signature.getBytes(UTF_8)));
  }
}
