package io.pomelo.grpc.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.Metadata;
import io.pomelo.connector.request.RequestSigner;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.security.ConnectionLogin;
import io.pomelo.protocol.security.Principal;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Verifies the signatures of one connection. They cover only a date, so only TLS prevents a replay
 * before they expire.
 */
final class CallAuthenticator {
  private static final Metadata.Key<String> AUTHORIZATION =
      GrpcCall.createHeaderKey("authorization");
  private static final Metadata.Key<String> DATE_TIME = GrpcCall.createHeaderKey("x-mq-date-time");

  /** Some clients append {@code /region/service} to the access key. */
  private static final Pattern AUTHORIZATION_FORMAT =
      Pattern.compile(
          "MQv2-HMAC-SHA1 Credential=([^,/]++)[^,]*+, ?SignedHeaders=x-mq-date-time, ?Signature=(\\p{XDigit}{40})");

  /** Rust's client sends RFC 3339, and the others the basic format of ISO 8601. */
  private static final Pattern DATE_FORMAT = Pattern.compile("(\\d{4})-?(\\d\\d)-?(\\d\\d)T");

  /** Most clients sign their local time without its zone. This also covers a wrong clock. */
  private static final int MAX_AGE_DAYS = 7;

  /** Precedes the API. An earlier date is that of a reset clock, or of another calendar in C#. */
  private static final String FIRST_DATE = "2021-01-01";

  private final RequestSigner signer = new RequestSigner();
  private final Supplier<OptionalLong> groupTimeMs;

  /** {@code groupTimeMs} is empty while only this node's clock, which may be wrong, is known. */
  CallAuthenticator(Supplier<OptionalLong> groupTimeMs) {
    this.groupTimeMs = groupTimeMs;
  }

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
    groupTimeMs.get().ifPresent(nowMs -> checkNotExpired(dateTime, nowMs));
    byte[] signature = HexFormat.of().parseHex(authorization.group(2));
    return login.verifySignature(
        authorization.group(1),
        secret ->
            MessageDigest.isEqual(
                signer.computeSignature(secret, dateTime.getBytes(UTF_8)), signature));
  }

  /** A date in an unknown format does not expire. Only the secret's owner can choose the format. */
  private static void checkNotExpired(String dateTime, long nowMs) {
    Matcher fields = DATE_FORMAT.matcher(dateTime);
    if (!fields.lookingAt()) {
      return;
    }
    String date = String.join("-", fields.group(1), fields.group(2), fields.group(3));
    String earliestDate =
        LocalDate.ofInstant(Instant.ofEpochMilli(nowMs), ZoneOffset.UTC)
            .minusDays(MAX_AGE_DAYS)
            .toString();
    if (date.compareTo(FIRST_DATE) >= 0 && date.compareTo(earliestDate) < 0) {
      throw new PomeloException(
          ErrorCode.UNAUTHENTICATED,
          "the signature has expired: x-mq-date-time has the date %s; expected %s or later. Check the client's clock"
              .formatted(date, earliestDate));
    }
  }
}
