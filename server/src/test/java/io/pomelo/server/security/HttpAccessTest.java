package io.pomelo.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import io.pomelo.client.Credentials;
import io.pomelo.client.Message;
import io.pomelo.client.runtime.ConnectionSecurity;
import io.pomelo.protocol.security.Secret;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpAccessTest {
  private static SecuredCluster cluster;
  private static HttpClient httpClient;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new SecuredCluster(directory, 1);
    JdkSslContext tls =
        (JdkSslContext)
            ConnectionSecurity.configureClient(cluster.adminCredentials.getAuthorities())
                .sslProvider(SslProvider.JDK)
                .build();
    httpClient =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(tls.context())
            .build();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    httpClient.close();
    cluster.close();
  }

  @Test
  void probesNeedTlsButNoCredential() throws Exception {
    assertThat(awaitStatus("/healthz", "", 200).body()).isEqualTo("live\n");
    assertThat(awaitStatus("/readyz", "", 200).body()).isEqualTo("ready\n");
    assertThatThrownBy(() -> sendRequest("http", "/healthz", "")).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/",
        "/metrics",
        "/health",
        "/api/overview",
        "/api/topics",
        "/api/consumer-groups",
        "/api/transactions",
        "/api/timer-counts"
      })
  void otherPathsNeedTheMonitorPermission(String path) throws Exception {
    Credentials consumer = cluster.createCredential("consume=*");
    Credentials monitor = cluster.createCredential("monitor=*");
    Credentials wrongSecret = monitor.withIdentity(monitor.getName(), Secret.generateRandom());
    awaitStatus(path, formatAuthorization(monitor), 200);

    for (String authorization :
        List.of("", "Bearer token", "Basic %", "Basic Og==", formatAuthorization(wrongSecret))) {
      HttpResponse<String> response = sendRequest("https", path, authorization);
      assertThat(response.statusCode()).isEqualTo(401);
      assertThat(response.headers().firstValue("WWW-Authenticate"))
          .contains("Basic realm=\"Pomelo\"");
    }
    HttpResponse<String> denial = sendRequest("https", path, formatAuthorization(consumer));
    assertThat(denial.statusCode()).isEqualTo(403);
    assertThat(denial.body()).contains("lacks the permission monitor");
  }

  @Test
  void metricsReportTheRemainingValidityOfTheCertificate() throws IOException {
    Instant expiryTime =
        SecurityFiles.readDirectory(cluster.configs.getFirst().security().directory())
            .getExpiryTime();
    long maxSeconds = Instant.now().until(expiryTime).toSeconds();

    String metrics =
        awaitStatus("/metrics", formatAuthorization(cluster.adminCredentials), 200).body();

    assertThat(
            metrics
                .lines()
                .filter(line -> line.startsWith("pomelo_certificate_validity_seconds"))
                .map(line -> Double.valueOf(line.substring(line.lastIndexOf(' '))).longValue()))
        .singleElement()
        .satisfies(
            seconds ->
                assertThat(seconds)
                    .isBetween(Instant.now().until(expiryTime).toSeconds(), maxSeconds));
  }

  @Test
  void messageContentNeedsTheConsumePermissionOfItsTopic() {
    String topic = cluster.createTopic();
    cluster
        .openClient(cluster.adminCredentials)
        .newProducer()
        .send(Message.builder(topic).key("order-1").tag("paid").build());
    String reader = formatAuthorization(cluster.createCredential("monitor=*", "consume=" + topic));
    String otherReader =
        formatAuthorization(cluster.createCredential("monitor=*", "consume=other"));
    String path = "/api/timeline?key=order-1&topic=";

    assertThat(awaitStatus(path + topic, reader, 200).body()).contains("\"tag\":\"paid\"");
    for (String deniedPath : List.of(path + topic, path, "/api/timers")) {
      assertThat(awaitStatus(deniedPath, otherReader, 403).body())
          .contains("lacks the permission consume");
    }
  }

  /** Repeats the request, because the node may have yet to apply a new credential. */
  private static HttpResponse<String> awaitStatus(String path, String authorization, int status) {
    return await()
        .atMost(SecuredCluster.TIMEOUT)
        .until(
            () -> sendRequest("https", path, authorization),
            response -> response.statusCode() == status);
  }

  private static String formatAuthorization(Credentials credentials) {
    String token = credentials.getName() + ":" + credentials.getSecret().value();
    return "Basic " + Base64.getEncoder().encodeToString(token.getBytes(UTF_8));
  }

  private static HttpResponse<String> sendRequest(String scheme, String path, String authorization)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
            URI.create(scheme + "://" + cluster.configs.getFirst().httpAddress() + path));
    if (!authorization.isEmpty()) {
      request.header("Authorization", authorization);
    }
    return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
