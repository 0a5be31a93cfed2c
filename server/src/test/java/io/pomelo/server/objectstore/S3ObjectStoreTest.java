package io.pomelo.server.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.pomelo.server.config.StoreLocation;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.ObjectStoreException.Reason;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.regions.Region;

/** The failures that a real server does not produce on request. A stub on loopback answers. */
class S3ObjectStoreTest {
  private static final AwsCredentialsProvider CREDENTIALS =
      () -> AwsBasicCredentials.create("test-key", "test-secret");

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final AtomicInteger requestCount = new AtomicInteger();

  S3ObjectStoreTest() throws IOException {}

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({
    "503, SlowDown, UNAVAILABLE, true",
    "500, InternalError, UNAVAILABLE, true",
    "403, AccessDenied, REFUSED, false",
    "404, NoSuchBucket, REFUSED, false",
    "404, NoSuchKey, MISSING, false"
  })
  void errorHasItsReasonAndNamesTheObject(
      int status, String code, Reason reason, boolean isRetried) {
    try (ObjectStore store =
        openStore(status, "<Error><Code>" + code + "</Code></Error>", CREDENTIALS)) {
      assertThatThrownBy(() -> store.readRange("a", 0, 1))
          .isInstanceOfSatisfying(
              ObjectStoreException.class,
              failure -> assertThat(failure.getReason()).isEqualTo(reason))
          .hasMessageContaining("s3://shop/prefix/a");
      assertThat(requestCount.get() > 1).isEqualTo(isRetried);
    }
  }

  @Test
  void objectInAnArchivalStorageClassIsNoOutage() {
    try (ObjectStore store =
        openStore(403, "<Error><Code>InvalidObjectState</Code></Error>", CREDENTIALS)) {
      assertThatThrownBy(() -> store.readRange("a", 0, 1))
          .isInstanceOfSatisfying(
              ObjectStoreException.class, failure -> assertThat(failure.isOfOneObject()).isTrue())
          .hasMessageContainingAll("s3://shop/prefix/a", "storage class");
    }
  }

  @ParameterizedTest
  @CsvSource({"200, 2, 3, cde", "200, 4, 3, ef", "200, 9, 3, ''", "206, 2, 6, abcdef"})
  void rangeIsRightIfTheServerSendsTheWholeObject(
      int status, long offset, int length, String expected) throws IOException {
    try (ObjectStore store = openStore(status, "abcdef", CREDENTIALS)) {
      assertThat(store.readRange("a", offset, length)).asString(UTF_8).isEqualTo(expected);
    }
  }

  @Test
  void deletionFailsIfItsSuccessfulResponseListsAnError() {
    String body =
        "<DeleteResult><Error><Key>prefix/b</Key><Code>AccessDenied</Code></Error></DeleteResult>";
    try (ObjectStore store = openStore(200, body, CREDENTIALS)) {
      assertThatThrownBy(() -> store.deleteObjects(List.of("a", "b")))
          .hasMessageContainingAll("s3://shop/prefix/b", "AccessDenied");
    }
  }

  @Test
  void missingCredentialsAreRefusedWithoutARequest() {
    AwsCredentialsProvider missing =
        () -> {
          throw SdkClientException.create("no source has credentials");
        };
    try (ObjectStore store = openStore(200, "x", missing)) {
      assertThatThrownBy(() -> store.readRange("a", 0, 1))
          .hasMessageContaining("set AWS_ACCESS_KEY_ID");
      assertThat(requestCount).hasValue(0);
    }
  }

  private ObjectStore openStore(int status, String body, AwsCredentialsProvider credentials) {
    server.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(status, body.length());
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    return new S3ObjectStore(
        new StoreLocation.Bucket("shop", "prefix/", endpoint), () -> Region.US_EAST_1, credentials);
  }
}
