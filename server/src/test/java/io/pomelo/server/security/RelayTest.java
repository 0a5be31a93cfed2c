package io.pomelo.server.security;

import static io.pomelo.server.security.SecuredCluster.assertFailsWith;
import static io.pomelo.server.security.SecuredCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.Credentials;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendResult;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.Connection;
import io.pomelo.client.runtime.NettyRuntime;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.node.RelayRequest;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(strings = {"epoll", "io_uring"})
class RelayTest {
  private static SecuredCluster cluster;

  @Parameter String transport;

  @BeforeParameterizedClassInvocation
  static void startCluster(String transport, @TempDir Path directory) throws IOException {
    cluster =
        new SecuredCluster(directory, 1, new Settings().set(Setting.SOCKET_TRANSPORT, transport));
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientThatCannotReachTheLeaderWorksWithItsOwnPermissions(boolean compression) {
    String topic = cluster.createTopic();
    String otherTopic = cluster.createTopic();
    Credentials credentials =
        cluster.createCredential("produce=" + topic, "consume=" + topic, "consumer-group=stock");
    List<String> bodies = IntStream.range(0, 40).mapToObj(i -> i + "x".repeat(200_000)).toList();
    List<String> received = new CopyOnWriteArrayList<>();
    try (PomeloClient client =
        PomeloClient.builder()
            .servers(
                cluster.configs.stream()
                    .map(config -> config.clientAddress().toString())
                    .toArray(String[]::new))
            .credentials(credentials)
            .compression(compression)
            .requestTimeout(SecuredCluster.TIMEOUT)
            .runtime(createRuntimeWithout(cluster.awaitLeader()))
            .build()) {
      Producer producer =
          client.newProducer(ProducerOptions.DEFAULT.withSendTimeout(SecuredCluster.TIMEOUT));
      List<CompletableFuture<SendResult>> sends =
          bodies.stream()
              .map(body -> producer.sendAsync(Message.builder(topic).key("k").body(body).build()))
              .toList();
      sends.forEach(CompletableFuture::join);
      var _ =
          client
              .newConsumer("stock")
              .topics(topic)
              .readFromLeader()
              .start(message -> received.add(message.getBodyAsString()));

      await().atMost(SecuredCluster.TIMEOUT).until(() -> received.size() >= bodies.size());
      assertFailsWith(ErrorCode.PERMISSION_DENIED, () -> producer.send(createMessage(otherTopic)));
    }
    assertThat(received.equals(bodies)).as("the bodies arrive once, in order").isTrue();
  }

  @Test
  void relayedConnectionHasTheClientsIdentityAndEndsWithItsCredential() throws IOException {
    Credentials credentials = cluster.createCredential("produce=orders");
    try (RawConnection connection = openConnection(credentials)) {
      assertThat(connection.sendRequest(FrameType.RELAY, new RelayRequest(1)))
          .isEqualTo(ErrorCode.NONE);

      assertThat(connection.sendRequest(FrameType.GET_NODE_STATUS, new NodeStatusRequest(false)))
          .isEqualTo(ErrorCode.NONE);
      assertThat(NodeStatus.decode(connection.getLastBody()).node().nodeId()).isEqualTo(1);
      assertThat(connection.sendRequest(FrameType.GET_NODE_HEALTH, Encodable.EMPTY))
          .isEqualTo(ErrorCode.PERMISSION_DENIED);
      assertThat(connection.sendRequest(FrameType.RELAY, new RelayRequest(2)))
          .isEqualTo(ErrorCode.INVALID_ARGUMENT);

      cluster.admin.getCredentials().deleteCredential(credentials.getName());
      assertThatIOException()
          .isThrownBy(connection::readFrame)
          .isNotInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void relayToUnknownNodeClosesTheConnection() throws IOException {
    try (RawConnection connection = openConnection(cluster.adminCredentials)) {
      assertThatIOException()
          .isThrownBy(() -> connection.sendRequest(FrameType.RELAY, new RelayRequest(99)))
          .isNotInstanceOf(SocketTimeoutException.class);
    }
  }

  private static RawConnection openConnection(Credentials credentials) throws IOException {
    return cluster.openConnection(cluster.configs.getFirst().clientAddress(), credentials);
  }

  /** Returns a runtime whose connections to {@code address} stay silent. */
  private static ClientRuntime createRuntimeWithout(HostPort address) {
    ClientRuntime runtime = new NettyRuntime();
    Connection silentConnection =
        new Connection() {
          @Override
          public void send(ByteBuf frame) {
            frame.release();
          }

          @Override
          public void close() {}
        };
    return (ClientRuntime)
        Proxy.newProxyInstance(
            ClientRuntime.class.getClassLoader(),
            new Class<?>[] {ClientRuntime.class},
            (_, method, arguments) ->
                method.getName().equals("connect")
                        && arguments[0].toString().equals(address.toString())
                    ? silentConnection
                    : method.invoke(runtime, arguments));
  }
}
