package io.pomelo.grpctests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Credentials;
import io.pomelo.client.PomeloClient;
import io.pomelo.connector.settings.GroupSettings;
import io.pomelo.peers.rocketmq.RocketMqClients;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.Secret;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.rocketmq.client.apis.StaticSessionCredentialsProvider;
import org.apache.rocketmq.client.apis.consumer.SimpleConsumer;
import org.apache.rocketmq.client.apis.producer.Producer;
import org.apache.rocketmq.client.apis.producer.TransactionResolution;
import org.assertj.core.util.Throwables;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecuredClusterTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static PomeloClient nativeClient;

  private final AdminClient admin = nativeClient.newAdminClient();
  private final StockClients clients = new StockClients(GrpcTarget.listAddresses(cluster));
  private final Permission produce = new Permission(Privilege.PRODUCE, clients.topic);
  private final Permission decide =
      new Permission(Privilege.PRODUCER_GROUP, "%GRPC%" + clients.topic);
  private final Permission consume = new Permission(Privilege.CONSUME, clients.topic);
  private final Permission join = new Permission(Privilege.CONSUMER_GROUP, clients.group);

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = GrpcTarget.buildCluster(directory).secure().start();
    nativeClient =
        PomeloClient.builder()
            .credentials(Credentials.readFile(directory.resolve("admin.credentials")))
            .servers(cluster.getServers())
            .build();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    nativeClient.close();
    cluster.close();
  }

  @BeforeEach
  void createTopicAndFifoGroup() {
    admin.createTopic(clients.topic, 4);
    String retryTopic = admin.createTopic(TopicNames.getRetryTopic(clients.group), 2).name();
    admin.changeTopicAttributes(retryTopic, GroupSettings.getDefault(true).toAttributes());
  }

  @AfterEach
  void closeClients() throws IOException {
    clients.close();
  }

  @Test
  void javaClientRunsTheOrderFlowWithMinimalPermissions() throws Exception {
    useCredential(produce, decide, consume, join);
    OrderFlow.runWithJava(clients);
  }

  @Test
  void nodeClientVerifiesTheCertificateAndRunsTheOrderFlow() throws Exception {
    OrderFlow.runWithNode(
        clients, GrpcTarget.listAddresses(cluster), useCredential(produce, decide, consume, join));
  }

  @Test
  void clientWithoutAValidSignatureCannotStart() {
    assertThatThrownBy(clients::startProducer)
        .hasStackTraceContaining("requires TLS and a credential");
    String name = useCredential(produce).get("ACCESS_KEY");
    clients.configuration.setCredentialProvider(
        new StaticSessionCredentialsProvider(name, "wrong"));
    // Every start must fail. A node that has just caught up reports a retryable code instead.
    Awaitility.await()
        .atMost(StockClients.TIMEOUT)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .until(
            () ->
                Throwables.getStackTrace(
                        assertThatThrownBy(clients::startProducer)
                            .hasStackTraceContaining("name or secret is wrong")
                            .actual())
                    .contains("response-code=40100"));
  }

  @Test
  void eachPermissionIsRequired() throws Exception {
    useCredential(decide, consume);
    Producer deniedProducer = clients.startProducer();
    assertThatThrownBy(() -> deniedProducer.send(clients.buildMessage("denied").build()))
        .hasMessageContaining("lacks the permission " + produce);
    SimpleConsumer outsider = clients.startSimpleConsumer();
    assertThatThrownBy(() -> outsider.receive(1, StockClients.TIMEOUT))
        .hasMessageContaining("lacks the permission " + join);

    useCredential(produce, join);
    Producer producer = clients.startProducer();
    assertThatThrownBy(
            () ->
                producer.send(clients.buildMessage("denied").build(), producer.beginTransaction()))
        .hasMessageContaining("lacks the permission " + decide);
    SimpleConsumer member = clients.startSimpleConsumer();
    assertThatThrownBy(() -> member.receive(1, StockClients.TIMEOUT))
        .hasMessageContaining("lacks the permission " + consume);
  }

  @Test
  void deletedCredentialReceivesNoLaterHalfMessage() throws Exception {
    String name = useCredential(produce, decide).get("ACCESS_KEY");
    AtomicInteger checkCount = new AtomicInteger();
    clients.startProducer(
        _ -> {
          checkCount.incrementAndGet();
          return TransactionResolution.UNKNOWN;
        });
    admin.getCredentials().deleteCredential(name);

    useCredential(produce, decide);
    Producer producer = clients.startProducer();
    producer.send(clients.buildMessage("secret").build(), producer.beginTransaction());
    RocketMqClients.closeWithTimeout(producer);

    // The first check is due after 6 s.
    Thread.sleep(Duration.ofSeconds(10));
    assertThat(checkCount).hasValue(0);
  }

  /** Gives later Java clients a new credential, and returns it as the environment of a script. */
  private Map<String, String> useCredential(Permission... permissions) {
    String name = "user-" + UUID.randomUUID();
    String secret = Secret.generateRandom().value();
    admin
        .getCredentials()
        .createCredential(name, new Secret(secret), List.of(permissions), Quotas.NONE);
    clients.configuration.setCredentialProvider(new StaticSessionCredentialsProvider(name, secret));
    return Map.of(
        "ACCESS_KEY",
        name,
        "ACCESS_SECRET",
        secret,
        "GRPC_DEFAULT_SSL_ROOTS_FILE_PATH",
        directory.resolve("authority/ca.crt").toString());
  }
}
