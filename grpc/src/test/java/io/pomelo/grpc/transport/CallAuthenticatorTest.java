package io.pomelo.grpc.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.pomelo.connector.request.RequestSigner;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.security.ConnectionLogin;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Secret;
import java.time.Instant;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallAuthenticatorTest {
  private static final Secret SECRET = Secret.generateRandom();
  private static final OptionalLong GROUP_TIME_MS =
      OptionalLong.of(Instant.parse("2026-03-10T12:00:00Z").toEpochMilli());

  @ParameterizedTest
  @ValueSource(strings = {"20260302T235959Z", "2026-03-02T10:00:00.5+08:00", "20250310T120000Z"})
  void signatureExpiresOnceTheGroupTimeIsKnown(String dateTime) {
    verifyCall(dateTime, OptionalLong.empty());

    assertThatThrownBy(() -> verifyCall(dateTime, GROUP_TIME_MS))
        .hasMessageContainingAll("the signature has expired", "expected 2026-03-03 or later");
  }

  /** Time zones, wrong and reset clocks, the Persian and Thai calendars, and unknown formats. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "20260310T000000Z",
        "20260311T020000Z",
        "2026-03-10T20:00:00.5+08:00",
        "20260303T000000Z",
        "19700101T000100Z",
        "14041219T120000Z",
        "25690310T120000Z",
        "1773144000"
      })
  void currentSignatureIsAccepted(String dateTime) {
    verifyCall(dateTime, GROUP_TIME_MS);
  }

  @Test
  @ExpectedFailure(bug = "grpc-signature-never-expires", message = "Expecting code to raise")
  void signatureOfTwoDaysAgoIsRefused() {
    assertThatThrownBy(() -> verifyCall("20260308T120000Z", GROUP_TIME_MS))
        .hasMessageContaining("the signature has expired");
  }

  private static void verifyCall(String dateTime, OptionalLong groupTimeMs) {
    byte[] signature = new RequestSigner().computeSignature(SECRET, dateTime.getBytes(UTF_8));
    Metadata headers = new Metadata();
    headers.put(GrpcCall.createHeaderKey("x-mq-date-time"), dateTime);
    headers.put(
        GrpcCall.createHeaderKey("authorization"),
        "MQv2-HMAC-SHA1 Credential=checkout, SignedHeaders=x-mq-date-time, Signature="
            + HexFormat.of().formatHex(signature));
    new CallAuthenticator(() -> groupTimeMs).verifyHeaders(new SingleSecretLogin(), headers);
  }

  private static final class SingleSecretLogin implements ConnectionLogin {
    @Override
    public Principal verifySignature(String name, Predicate<Secret> verifier) {
      assertThat(verifier).accepts(SECRET);
      return Principal.UNSECURED;
    }

    @Override
    public boolean isAuthenticated() {
      return false;
    }

    @Override
    public void chargeSend(int messageCount, int byteCount) {}

    @Override
    public void chargeRequest() {}
  }
}
