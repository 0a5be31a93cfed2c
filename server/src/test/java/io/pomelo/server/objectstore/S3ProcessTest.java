package io.pomelo.server.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.pomelo.server.config.StoreLocation;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The behavior that depends on a process's environment and trust store. The store and the instance
 * metadata service are stubs on loopback.
 */
class S3ProcessTest {
  private static final String PASSWORD = "test-password";
  private static final InetSocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  /** Uploads one object, which exceeds the socket buffers, and prints the result. */
  static final class Uploader {
    private Uploader() {}

    static void main(String[] arguments) {
      try (ObjectStore store =
          NodeStore.openStore(new StoreLocation.Bucket("shop", "", URI.create(arguments[0])))) {
        store.putObject("a", new byte[16 << 20]);
        System.out.println("uploaded");
      } catch (ObjectStoreException e) {
        System.out.println(e.getMessage());
      }
    }
  }

  @TempDir Path directory;
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> metadataPaths = new CopyOnWriteArrayList<>();
  private final List<String> signatures = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void uploadOverAStalledTlsConnectionIsRepeated() throws Exception {
    Path keyFile = directory.resolve("keys.p12");
    HttpsServer server = HttpsServer.create(LOOPBACK, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(createTlsContext(keyFile)));
    AtomicBoolean hasStalled = new AtomicBoolean();
    server.createContext(
        "/",
        exchange -> {
          // The first exchange stays open, and nothing reads it.
          if (hasStalled.getAndSet(true)) {
            handleUpload(exchange);
          }
        });

    String output =
        runUploader(
            "https://" + startServer(server),
            Map.of(
                "AWS_REGION", "us-east-1",
                "AWS_ACCESS_KEY_ID", "test-key",
                "AWS_SECRET_ACCESS_KEY", "test-secret",
                "JAVA_TOOL_OPTIONS",
                    "-Djavax.net.ssl.trustStore=%s -Djavax.net.ssl.trustStorePassword=%s"
                        .formatted(keyFile, PASSWORD)));

    assertThat(output).contains("uploaded");
    assertThat(signatures).isNotEmpty();
  }

  @Test
  void customEndpointDoesNotUseTheInstanceRoleOrRegion() throws Exception {
    String endpoint = startPlainStore();

    String outputWithoutKeys = runUploader(endpoint, Map.of("AWS_REGION", "us-east-1"));
    String outputWithoutRegion = runUploader(endpoint, Map.of());

    assertThat(metadataPaths).isEmpty();
    assertThat(signatures).isEmpty();
    assertThat(outputWithoutKeys).contains("set AWS_ACCESS_KEY_ID");
    assertThat(outputWithoutRegion).contains("set AWS_REGION");
  }

  @Test
  void customEndpointUsesTheInstanceRoleOnRequest() throws Exception {
    String output =
        runUploader(
            startPlainStore(),
            Map.of("AWS_REGION", "us-east-1", "AWS_EC2_METADATA_DISABLED", "false"));

    assertThat(output).contains("uploaded");
    assertThat(signatures).isNotEmpty().allMatch(signature -> signature.contains("=role-key/"));
  }

  private String startPlainStore() throws IOException {
    HttpServer server = HttpServer.create(LOOPBACK, 0);
    server.createContext("/", this::handleUpload);
    return "http://" + startServer(server);
  }

  private String startServer(HttpServer server) {
    servers.add(server);
    server.start();
    return "127.0.0.1:" + server.getAddress().getPort();
  }

  private void handleUpload(HttpExchange exchange) throws IOException {
    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
    signatures.add(exchange.getRequestHeaders().getFirst("Authorization"));
    exchange.sendResponseHeaders(200, -1);
    exchange.close();
  }

  private void handleMetadataRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    metadataPaths.add(path);
    byte[] body =
        (path.endsWith("/role")
                ? "{\"AccessKeyId\":\"role-key\",\"SecretAccessKey\":\"role-secret\","
                    + "\"Token\":\"role-token\",\"Expiration\":\"2100-01-01T00:00:00Z\"}"
                : "role")
            .getBytes(UTF_8);
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  /** The process has no source of credentials but {@code environment} and the metadata stub. */
  private String runUploader(String endpoint, Map<String, String> environment) throws Exception {
    HttpServer metadataService = HttpServer.create(LOOPBACK, 0);
    metadataService.createContext("/", this::handleMetadataRequest);
    ProcessBuilder builder =
        new ProcessBuilder(
            locateTool("java"),
            "-Xmx256m",
            "-Duser.home=" + directory,
            "-cp",
            System.getProperty("java.class.path"),
            Uploader.class.getName(),
            endpoint);
    builder.environment().clear();
    builder.environment().putAll(environment);
    builder
        .environment()
        .put("AWS_EC2_METADATA_SERVICE_ENDPOINT", "http://" + startServer(metadataService));
    return runProcess(builder);
  }

  private SSLContext createTlsContext(Path keyFile) throws Exception {
    runProcess(
        new ProcessBuilder(
            locateTool("keytool"),
            "-genkeypair",
            "-keyalg",
            "EC",
            "-dname",
            "CN=store",
            "-ext",
            "SAN=IP:127.0.0.1",
            "-keystore",
            keyFile.toString(),
            "-storepass",
            PASSWORD));
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(
        KeyStore.getInstance(keyFile.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    return context;
  }

  private String runProcess(ProcessBuilder builder) throws Exception {
    Path outputFile = directory.resolve("output.txt");
    Process process = builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).as("the process has ended").isTrue();
    } finally {
      process.destroyForcibly();
    }
    return Files.readString(outputFile);
  }

  private static String locateTool(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }
}
