package io.pomelo.server.security;

import static io.pomelo.server.security.SecuredCluster.TIMEOUT;
import static io.pomelo.server.security.SecuredCluster.assertFailsWith;
import static io.pomelo.server.security.SecuredCluster.createMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.SslContextBuilder;
import io.pomelo.client.Consumer;
import io.pomelo.client.Credentials;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.WatchMetadataRequest;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.protocol.security.CredentialDescription;
import io.pomelo.protocol.security.Secret;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AuthenticationTest {
  /** The peer protocol's answer to a first frame that is not HELLO. */
  private static final String PEER_PROTOCOL_REPLY = "expected HELLO";

  @TempDir static Path directory;
  private static SecuredCluster cluster;
  private static ClusterKeys otherCluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new SecuredCluster(directory.resolve("cluster"), 2);
    otherCluster = new ClusterKeys(directory.resolve("other"));
    otherCluster.createKeys(false);
    otherCluster.updateNodeFiles(directory.resolve("other-node"), 0, "127.0.0.1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesMissingAndWrongCredentials() {
    Credentials valid = cluster.createCredential();
    assertThat(cluster.openClient(valid).newAdminClient().describeCluster().getNodes()).hasSize(6);

    for (Credentials invalid :
        Arrays.asList(
            null,
            valid.withIdentity(valid.getName(), Secret.generateRandom()),
            valid.withIdentity("unknown", valid.getSecret()),
            valid.withIdentity("admin", valid.getSecret()),
            valid.withIdentity(
                "admin", new Secret(cluster.adminCredentials.getSecret().computeHash())))) {
      assertFailsWith(
          ErrorCode.UNAUTHENTICATED, cluster.openClient(invalid).newAdminClient()::describeCluster);
    }
  }

  @Test
  void refusesAnyFirstFrameExceptASmallEncryptedAuthentication() throws IOException {
    HostPort address = cluster.configs.getFirst().clientAddress();
    try (RawConnection anonymous = new RawConnection(address, cluster.configureTls());
        RawConnection withoutCertificate = new RawConnection(address, cluster.configureTls());
        RawConnection oversized = new RawConnection(address, cluster.configureTls());
        RawConnection plain = new RawConnection(address, null)) {
      assertThat(anonymous.sendRequest(FrameType.GET_NODE_STATUS, new NodeStatusRequest(true)))
          .isEqualTo(ErrorCode.UNAUTHENTICATED);
      assertThat(withoutCertificate.sendRequest(FrameType.AUTHENTICATE, AuthenticateRequest.NODE))
          .isIn(ErrorCode.UNAUTHENTICATED, ErrorCode.REPLICA_UNAVAILABLE);
      assertThat(oversized.sendRequest(FrameType.AUTHENTICATE, body -> body.writeZero(2000)))
          .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
      assertThat(
              plain.sendRequest(
                  FrameType.AUTHENTICATE,
                  new AuthenticateRequest("admin", cluster.adminCredentials.getSecret())))
          .isEqualTo(ErrorCode.UNAUTHENTICATED);
      assertThat(
              anonymous.exchangeUntilClosed(
                  Frames.encodeFrame(
                      UnpooledByteBufAllocator.DEFAULT,
                      FrameType.AUTHENTICATE,
                      2,
                      new AuthenticateRequest("admin", cluster.adminCredentials.getSecret()))))
          .isEmpty();
    }
  }

  @Test
  void acceptsOnlyTheClustersNodeCertificatesAsNodes() throws Exception {
    NodeConfig node = cluster.configs.getFirst();
    SecurityFiles own = SecurityFiles.readDirectory(cluster.security.getSecurityDirectory(1));
    String foreignPem = SecurityFiles.readDirectory(directory.resolve("other-node")).nodePem();
    String nonNodePem =
        CertificateAuthority.readFiles(directory.resolve("cluster/authority"))
            .issueCertificate("CN=web\\,OU=pomelo-node", "127.0.0.1");

    assertThat(sendPeerFrame(own.configureClient())).contains(PEER_PROTOCOL_REPLY);
    assertThat(sendPeerFrame(null)).doesNotContain(PEER_PROTOCOL_REPLY);
    assertThat(sendPeerFrame(cluster.configureTls())).isEmpty();
    for (String pem : List.of(foreignPem, nonNodePem)) {
      SecurityFiles files = new SecurityFiles(own.authorityPem(), pem, "");
      assertThat(sendPeerFrame(files.configureClient())).isEmpty();
      try (RawConnection connection =
          new RawConnection(node.clientAddress(), files.configureClient())) {
        assertThat(connection.sendRequest(FrameType.GET_METADATA, new GetMetadataRequest(0)))
            .isEqualTo(ErrorCode.UNAUTHENTICATED);
      }
    }
  }

  @Test
  void clientRefusesANodeOfAnotherAuthority() throws IOException {
    Credentials foreign = Credentials.readFile(otherCluster.getAdminFile());
    HostPort address = cluster.configs.getFirst().clientAddress();

    assertThatThrownBy(
            () -> NodeConnector.forCredentials(foreign).createClient(address).fetchStatus(false))
        .hasMessageContaining("TLS failed");
    try (PomeloClient client =
        PomeloClient.builder()
            .servers(address.toString())
            .credentials(foreign)
            .requestTimeout(Duration.ofMillis(300))
            .build()) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(client.newAdminClient()::describeCluster)
                      .hasMessageContaining("TLS failed"));
    }
  }

  @Test
  void sendsNoSecretToClients() throws IOException {
    Credentials credentials = cluster.createCredential("produce=*");
    ClusterMetadata metadata = cluster.admin.describeCluster();
    Map<FrameType, Encodable> requests =
        Map.of(
            FrameType.GET_METADATA, new GetMetadataRequest(0),
            FrameType.WATCH_METADATA, new WatchMetadataRequest(metadata.getClusterId(), 0, 0),
            FrameType.LIST_CREDENTIALS, Encodable.EMPTY,
            FrameType.GET_NODE_STATUS, new NodeStatusRequest(true));
    Set<FrameType> answeredTypes = new HashSet<>();
    for (NodeConfig node : cluster.configs) {
      try (RawConnection connection =
          cluster.openConnection(node.clientAddress(), cluster.adminCredentials)) {
        for (var request : requests.entrySet()) {
          if (connection.sendRequest(request.getKey(), request.getValue()) == ErrorCode.NONE) {
            answeredTypes.add(request.getKey());
          }
          assertThat(connection.getLastBody().toString(UTF_8))
              .doesNotContain(credentials.getSecret().value());
        }
      }
    }
    assertThat(answeredTypes).isEqualTo(requests.keySet());
  }

  @Test
  void deletionStopsOpenClients() {
    String topic = cluster.createTopic();
    Credentials credentials =
        cluster.createCredential("admin-topic=" + topic, "consumer-group=stock");
    PomeloClient client = cluster.openClient(credentials);
    Producer producer = client.newProducer();
    producer.send(createMessage(topic));
    Consumer consumer = client.newConsumer("stock").topics(topic).start(_ -> {});
    CompletableFuture<Void> termination = consumer.getTermination();

    assertThat(
            cluster
                .admin
                .getCredentials()
                .deleteCredential(credentials.getName())
                .unconfirmedNodeIds())
        .isEmpty();

    assertFailsWith(ErrorCode.UNAUTHENTICATED, () -> producer.send(createMessage(topic)));
    assertFailsWith(
        ErrorCode.UNAUTHENTICATED, () -> termination.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS));
  }

  @Test
  void previousSecretWorksUntilItIsRetired() {
    String topic = cluster.createTopic();
    Credentials previous = cluster.createCredential("produce=" + topic);
    Credentials current = previous.withIdentity(previous.getName(), Secret.generateRandom());
    Producer previousProducer = cluster.openClient(previous).newProducer();
    cluster.admin.getCredentials().rotateSecret(current.getName(), current.getSecret());
    Producer currentProducer = cluster.openClient(current).newProducer();
    previousProducer.send(createMessage(topic));
    currentProducer.send(createMessage(topic));

    cluster.admin.getCredentials().retirePreviousSecret(current.getName());

    assertFailsWith(ErrorCode.UNAUTHENTICATED, () -> previousProducer.send(createMessage(topic)));
    assertThat(currentProducer.send(createMessage(topic)).getMessageId()).isNotEmpty();
  }

  @Test
  void administratorCannotDeleteItsOwnCredential() {
    Credentials credentials = cluster.createCredential("admin=*");

    assertFailsWith(
        ErrorCode.PERMISSION_DENIED,
        () ->
            cluster
                .openClient(credentials)
                .newAdminClient()
                .getCredentials()
                .deleteCredential(credentials.getName()));

    assertThat(cluster.admin.getCredentials().listCredentials())
        .extracting(CredentialDescription::name)
        .contains(credentials.getName());
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void credentialsSurviveARestartWithoutTheController() throws IOException {
    String topic = cluster.createTopic();
    Credentials credentials = cluster.createCredential("produce=" + topic);
    assertThat(cluster.admin.describeCluster().getControllerNodeIds()).containsExactly(0, 1, 3);
    cluster.stopNode(0);
    cluster.stopNode(3);
    cluster.stopNode(5);
    cluster.startNode(5);

    Producer producer =
        cluster
            .openClient(credentials)
            .newProducer(ProducerOptions.DEFAULT.withSendTimeout(TIMEOUT));
    for (int index = 0; index < 20; index++) {
      producer.send(Message.builder(topic).key("order-" + index).body(new byte[1]).build());
    }
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                cluster
                    .openConnection(cluster.configs.get(5).clientAddress(), credentials)
                    .close());
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void nodesLoadARotatedAdminSecretAndANewCertificate() throws IOException {
    HostPort address = cluster.configs.get(1).clientAddress();
    try (RawConnection previous = cluster.openConnection(address, cluster.adminCredentials)) {
      Files.delete(cluster.security.getSecurityDirectory(1).resolve("node.pem"));

      cluster.security.secureNodes(true);

      assertThat(previous.exchangeUntilClosed(Unpooled.buffer())).isEmpty();
    }
    assertThat(
            NodeConnector.forCredentials(cluster.security.findAdminCredentials())
                .createClient(address)
                .fetchStatus(true)
                .plan())
        .isNotNull();
    assertThatThrownBy(
            () ->
                NodeConnector.forCredentials(cluster.adminCredentials)
                    .createClient(address)
                    .fetchStatus(true))
        .hasMessageContaining("name or secret is wrong");
  }

  private static String sendPeerFrame(SslContextBuilder tls) throws IOException {
    try (RawConnection connection =
        new RawConnection(cluster.configs.getFirst().peerAddress(), tls)) {
      return connection.exchangeUntilClosed(Unpooled.buffer().writeInt(1).writeByte(2));
    }
  }
}
