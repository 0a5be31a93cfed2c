package io.pomelo.grpc.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.Metadata;
import io.pomelo.connector.request.RequestSigner;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.security.ConnectionLogin;
import io.pomelo.protocol.security.Principal;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Verifies the signatures of one connection. They cover only a date, so only TLS prevents a replay.
 */
final class CallAuthenticator {
  private static final Metadata.Key<String> AUTHORIZATION =
      GrpcCall.createHeaderKey("authorization");
  private static final Metadata.Key<String> DATE_TIME = GrpcCall.createHeaderKey("x-mq-date-time");

  /** Some clients append {@code /region/service} to the access key. */
  private static final Pattern AUTHORIZATION_FORMAT =
      Pattern.compile(
          "MQv2-HMAC-SHA1 Credential=([^,/]++)[^,]*+, ?SignedHeaders=x-mq-date-time, ?Signature=(\\p{XDigit}{40})");

  private final RequestSigner signer = new RequestSigner();

  /** Returns the signer of a call, or throws {@link PomeloException}. */
  Principal verifyHeaders(ConnectionLogin login, Metadata headers) {
    Matcher authorization =
        AUTHORIZATION_FORMAT.matcher(Objects.requireNonNullElse(headers.get(AUTHORIZATION), ""));
    String dateTime = headers.get(DATE_TIME);
    if (!authorization.matches() || dateTime == null) {
      throw new PomeloException(
          ErrorCode.UNAUTHENTICATED,
          "the node requires TLS and a credential; the call has no valid authorization and x-mq-date-time headers");
    }
    byte[] signature = HexFormat.of().parseHex(authorization.group(2));
    return login.verifySignature(
        authorization.group(1),
        secret ->
            MessageDigest.isEqual(
                signer.computeSignature(secret, dateTime.getBytes(UTF_8)), signature));
  }
}
