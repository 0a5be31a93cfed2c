package io.pomelo.client.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.EventLoopGroup;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendRefusedException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.NodeStatus;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** Runs the production runtime against a loopback socket that the test operates. */
class NettyRuntimeTest {
  private ServerSocket server;
  private String address;
  private PomeloClient client;

  /** Run in a JVM without flags: prints the outcome of a send to the address in its argument. */
  public static final class SendOnce {
    private SendOnce() {}

    public static void main(String[] arguments) {
      try (PomeloClient client = PomeloClient.builder().servers(arguments[0]).build()) {
        client
            .newProducer(ProducerOptions.DEFAULT.withSendTimeout(Duration.ofSeconds(1)))
            .send(Message.builder("orders").build());
      } catch (SendRefusedException e) {
        System.out.print(e.getErrorCode());
      }
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    address = "localhost:" + server.getLocalPort();
    client = PomeloClient.builder().servers(address).requestTimeout(Duration.ofSeconds(3)).build();
  }

  @AfterEach
  void stopServer() throws IOException {
    client.close();
    server.close();
  }

  @Test
  void reassemblesFragmentedFrameAndReportsLostConnection() throws IOException {
    CompletableFuture<NodeStatus> status = client.newAdminClient().getNodeStatusAsync(0);
    ClusterMetadata metadata =
        ClusterMetadata.createInitial(
            new UUID(1, 1), List.of(new NodeMetadata(0, 0, address, address)), List.of(0));
    try (Socket socket = server.accept()) {
      socket.setTcpNoDelay(true);
      ByteBuf response =
          Frames.encodeFrame(
              new UnpooledByteBufAllocator(false),
              FrameType.GET_METADATA,
              Frames.getRequestId(readFrame(socket)),
              metadata);
      while (response.isReadable()) {
        socket.getOutputStream().write(response.readByte());
      }
      response.release();
      assertThat(Frames.getType(readFrame(socket))).isEqualTo(FrameType.IDENTIFY_GROUP);
      assertThat(Frames.getType(readFrame(socket))).isEqualTo(FrameType.GET_NODE_STATUS);
    }

    assertThatThrownBy(status::join).hasMessageContaining("lost the connection to " + address);
  }

  @Test
  void disconnectsFromServerOfAnotherProtocol() throws IOException {
    CompletableFuture<?> topics = client.newAdminClient().listTopicsAsync();
    try (Socket socket = server.accept()) {
      assertThat(Frames.getType(readFrame(socket))).isEqualTo(FrameType.GET_METADATA);
      socket.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n".getBytes(UTF_8));

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThatThrownBy(topics::join).hasMessageContaining(address);
  }

  @Test
  void logsStackOfBlockedEventLoop() {
    CompletableFuture<ILoggingEvent> warning = new CompletableFuture<>();
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            warning.complete(event);
          }
        };
    Logger logger = (Logger) LoggerFactory.getLogger(EventLoopWatchdog.class);
    appender.start();
    logger.addAppender(appender);
    logger.setAdditive(false);
    NettyRuntime runtime = new NettyRuntime();
    try {
      runtime.execute(warning::join);

      assertThat(ThrowableProxyUtil.asString(warning.join().getThrowableProxy()))
          .contains("CompletableFuture.join");
    } finally {
      runtime.close();
      logger.detachAppender(appender);
      logger.setAdditive(true);
    }
  }

  @Test
  void closeEndsTheEventLoopThread() {
    NettyRuntime runtime = new NettyRuntime();
    Thread eventLoopThread = CompletableFuture.supplyAsync(Thread::currentThread, runtime).join();

    PomeloClient.builder().servers(address).runtime(runtime).build().close();

    await().untilAsserted(() -> assertThat(eventLoopThread.isAlive()).isFalse());
  }

  @Test
  void closingClientOnSharedThreadClosesOnlyItsConnections() throws IOException {
    EventLoopGroup group = NettyRuntime.createEventLoops(1);
    NettyRuntime first = new NettyRuntime(group.next(), () -> {});
    NettyRuntime second = new NettyRuntime(group.next(), () -> {});
    try (Socket firstSocket = connectClient(first);
        Socket secondSocket = connectClient(second)) {
      first.close();
      CompletableFuture<Void> discarded = CompletableFuture.runAsync(() -> {}, first);

      assertThat(firstSocket.getInputStream().read()).isEqualTo(-1);
      CompletableFuture.runAsync(() -> {}, second).join();
      assertThat(discarded).isNotDone();
      secondSocket.setSoTimeout(1);
      assertThatThrownBy(secondSocket.getInputStream()::read)
          .isInstanceOf(SocketTimeoutException.class);
    } finally {
      NettyRuntime.stopEventLoops(group);
    }
  }

  private Socket connectClient(NettyRuntime runtime) throws IOException {
    var unused =
        PomeloClient.builder()
            .servers(address)
            .runtime(runtime)
            .build()
            .newAdminClient()
            .listTopicsAsync();
    Socket socket = server.accept();
    assertThat(Frames.getType(readFrame(socket))).isEqualTo(FrameType.GET_METADATA);
    return socket;
  }

  @Test
  void printsNoWarningWithoutJvmFlags() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Dlogback.configurationFile=" + System.getProperty("logback.configurationFile"),
            "-cp",
            System.getProperty("java.class.path"),
            SendOnce.class.getName(),
            address);
    builder.environment().keySet().removeAll(Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"));

    assertThat(builder.redirectErrorStream(true).start().getInputStream()).hasContent("TIMEOUT");
  }

  private static ByteBuf readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    int length = input.readInt();
    return Unpooled.buffer().writeInt(length).writeBytes(input.readNBytes(length));
  }
}
