package io.pomelo.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.SslContextBuilder;
import io.pomelo.client.AdminClient;
import io.pomelo.client.Credentials;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.runtime.ConnectionSecurity;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.Secret;
import io.pomelo.server.Node;
import io.pomelo.server.admin.ClusterBootstrap;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterSecurity;
import io.pomelo.server.layout.LoopbackLayout;
import io.pomelo.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Secured nodes in the test's JVM, with real sockets and in-memory disks. */
final class SecuredCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  final ClusterSecurity security;
  final List<NodeConfig> configs;
  final Credentials adminCredentials;
  final AdminClient admin;
  private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
  private final Map<Integer, MemoryFileSystem> fileSystems = new HashMap<>();
  private final List<PomeloClient> clients = new ArrayList<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  SecuredCluster(Path path, int groupCount) throws IOException {
    this(path, groupCount, new Settings());
  }

  SecuredCluster(Path path, int groupCount, Settings settings) throws IOException {
    LoopbackLayout.writeSettings(path, groupCount, settings);
    security = new ClusterSecurity(new ClusterDirectory(path));
    security.secureNodes(false);
    configs = new ClusterDirectory(path).readConfigs();
    adminCredentials = security.findAdminCredentials();
    for (NodeConfig config : configs) {
      startNode(config.nodeId());
    }
    ClusterBootstrap.bootstrapCluster(
        NodeConnector.forCredentials(adminCredentials),
        configs.stream().map(NodeConfig::clientAddress).toList());
    admin = openClient(adminCredentials).newAdminClient();
  }

  void startNode(int nodeId) throws IOException {
    nodes.put(
        nodeId,
        Node.start(
            configs.get(nodeId),
            fileSystems.computeIfAbsent(nodeId, _ -> new MemoryFileSystem()),
            failures::add));
  }

  MemoryFileSystem getFileSystem(int nodeId) {
    return fileSystems.get(nodeId);
  }

  void stopNode(int nodeId) {
    nodes.remove(nodeId).close();
  }

  PomeloClient openClient(Credentials credentials) {
    PomeloClient client =
        PomeloClient.builder()
            .servers(
                configs.stream()
                    .map(config -> config.clientAddress().toString())
                    .toArray(String[]::new))
            .credentials(credentials)
            .requestTimeout(TIMEOUT)
            .build();
    clients.add(client);
    return client;
  }

  /** Creates a credential with a new name; each permission has the form {@code produce=orders}. */
  Credentials createCredential(String... permissions) {
    Credentials credentials =
        adminCredentials.withIdentity("client-" + UUID.randomUUID(), Secret.generateRandom());
    admin
        .getCredentials()
        .createCredential(
            credentials.getName(),
            credentials.getSecret(),
            parsePermissions(permissions),
            Quotas.NONE);
    return credentials;
  }

  PomeloClient openClientWith(String... permissions) {
    return openClient(createCredential(permissions));
  }

  String createTopic() {
    return admin
        .createTopic("topic-" + UUID.randomUUID(), configs.size() / 3, TopicSettings.NONE)
        .name();
  }

  /** Returns the client address of the leader of group 0. */
  HostPort awaitLeader() {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () ->
                configs.stream()
                    .limit(3)
                    .filter(
                        config ->
                            admin.getNodeStatus(config.nodeId()).broker().role() == NodeRole.LEADER)
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow()
        .clientAddress();
  }

  /** Returns a TLS configuration that trusts the nodes and has no certificate. */
  SslContextBuilder configureTls() {
    return ConnectionSecurity.configureClient(adminCredentials.getAuthorities());
  }

  RawConnection openConnection(HostPort address, Credentials credentials) throws IOException {
    RawConnection connection = new RawConnection(address, configureTls());
    assertThat(
            connection.sendRequest(
                FrameType.AUTHENTICATE,
                new AuthenticateRequest(credentials.getName(), credentials.getSecret())))
        .isEqualTo(ErrorCode.NONE);
    return connection;
  }

  static List<Permission> parsePermissions(String... permissions) {
    return Arrays.stream(permissions)
        .map(text -> text.split("=", 2))
        .map(
            parts ->
                new Permission(
                    Privilege.valueOf(parts[0].toUpperCase(Locale.ROOT).replace('-', '_')),
                    parts[1]))
        .toList();
  }

  static void assertFailsWith(
      ErrorCode expected, org.assertj.core.api.ThrowableAssert.ThrowingCallable call) {
    Throwable failure = org.assertj.core.api.Assertions.catchThrowable(call);
    assertThat(failure instanceof ExecutionException ? failure.getCause() : failure)
        .isInstanceOfSatisfying(
            PomeloException.class,
            e -> assertThat(e.getErrorCode()).as(e.getMessage()).isEqualTo(expected));
  }

  static Message createMessage(String topic) {
    return Message.builder(topic).key("order-1").body("body".getBytes(UTF_8)).build();
  }

  @Override
  public void close() {
    clients.stream().map(PomeloClient::closeAsync).toList().forEach(CompletableFuture::join);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      nodes.values().forEach(node -> executor.execute(node::close));
    }
    assertThat(failures).isEmpty();
  }
}
