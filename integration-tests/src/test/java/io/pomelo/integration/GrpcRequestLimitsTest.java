package io.pomelo.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.Encoding;
import apache.rocketmq.v2.Message;
import apache.rocketmq.v2.MessagingServiceGrpc;
import apache.rocketmq.v2.MessagingServiceGrpc.MessagingServiceBlockingStub;
import apache.rocketmq.v2.QueryOffsetRequest;
import apache.rocketmq.v2.ReceiveMessageRequest;
import apache.rocketmq.v2.ReceiveMessageResponse;
import apache.rocketmq.v2.Resource;
import apache.rocketmq.v2.SendMessageRequest;
import apache.rocketmq.v2.SendMessageResponse;
import apache.rocketmq.v2.SystemProperties;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.runtime.NettyRuntime;
import io.pomelo.protocol.Limits;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.HostPort;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls that no stock gRPC client makes, on nodes with the smallest memory budget. */
class GrpcRequestLimitsTest {
  private static final MethodDescriptor<SendMessageRequest, SendMessageResponse> SEND =
      MessagingServiceGrpc.getSendMessageMethod();

  @TempDir static Path directory;
  private static LocalCluster cluster;

  private final HostPort address = cluster.getConfigs().getFirst().rocketMqAddress();
  private final ManagedChannel channel = openChannel();
  private final MessagingServiceBlockingStub stub = MessagingServiceGrpc.newBlockingStub(channel);
  private final Resource topic =
      Resource.newBuilder().setName("topic-" + UUID.randomUUID()).build();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestClusters.startCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTopic() {
    try (PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      client.newAdminClient().createTopic(topic.getName(), 1);
    }
  }

  @AfterEach
  void checkThatTheConnectionStillServes() throws IOException {
    try {
      assertThat(sendMessage(buildMessage(new byte[1]))).isEqualTo(Code.OK);
      assertThat(Files.readString(cluster.getLogFile(0)))
          .doesNotContain("OutOfMemory", "ERROR", "SEVERE");
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void malformedRequestsAreRefused() {
    assertThat(sendBytes(new byte[] {10, 100, 1})).isEqualTo(Code.BAD_REQUEST);
    assertThat(sendBytes(new byte[0])).isEqualTo(Code.BAD_REQUEST);
    // Two million empty messages.
    assertThat(sendBytes("\n\0".repeat(2 << 20).getBytes(UTF_8))).isEqualTo(Code.PAYLOAD_TOO_LARGE);
    assertThat(sendMessage(buildCompressedMessage(new byte[10]))).isEqualTo(Code.MESSAGE_CORRUPTED);
    assertThat(sendMessage(buildMessage(new byte[1]).putUserProperties("WAIT", "1")))
        .isEqualTo(Code.ILLEGAL_MESSAGE_PROPERTY_KEY);
    Message.Builder distant = buildMessage(new byte[1]);
    distant.getSystemPropertiesBuilder().getDeliveryTimestampBuilder().setSeconds(Long.MAX_VALUE);
    assertThat(sendMessage(distant)).isEqualTo(Code.BAD_REQUEST);
  }

  @Test
  void requestsAreRefusedOnlyAboveTheLimits() throws IOException {
    assertThat(sendMessage(buildMessage(new byte[Limits.MAX_BODY_BYTES]))).isEqualTo(Code.OK);
    assertThat(sendMessage(buildMessage(new byte[Limits.MAX_BODY_BYTES + 1])))
        .isEqualTo(Code.MESSAGE_BODY_TOO_LARGE);
    assertThatThrownBy(() -> sendBytes(new byte[64 << 20]))
        .hasMessageContaining("RESOURCE_EXHAUSTED");
    assertThat(sendMessage(buildCompressedMessage(compressZeros(256 << 20))))
        .isEqualTo(Code.MESSAGE_BODY_TOO_LARGE);
    assertThat(
            sendMessage(
                buildMessage(new byte[1])
                    .putUserProperties("name", "x".repeat(Limits.MAX_PROPERTIES_BYTES))))
        .isEqualTo(Code.BAD_REQUEST);
  }

  @Test
  void unsupportedCallsAreErrors() {
    assertThatThrownBy(() -> stub.queryOffset(QueryOffsetRequest.getDefaultInstance()))
        .hasMessageContaining("UNIMPLEMENTED");
    Message.Builder urgent = buildMessage(new byte[1]);
    urgent.getSystemPropertiesBuilder().setPriority(1);
    assertThat(sendMessage(urgent)).isEqualTo(Code.UNSUPPORTED);
  }

  @Test
  void repeatedAttemptIdGetsTheMessagesOfItsLostResponse() throws IOException {
    assertThat(sendMessage(buildCompressedMessage(compressZeros(100)))).isEqualTo(Code.OK);
    ReceiveMessageRequest.Builder request =
        ReceiveMessageRequest.newBuilder()
            .setGroup(topic)
            .setBatchSize(1)
            .setAutoRenew(true)
            .setAttemptId("attempt");
    request.getMessageQueueBuilder().setTopic(topic);

    for (int callIndex = 0; callIndex < 2; callIndex++) {
      List<ReceiveMessageResponse> responses = new ArrayList<>();
      stub.receiveMessage(request.build()).forEachRemaining(responses::add);
      assertThat(responses.getLast().getMessage().getBody().toByteArray()).isEqualTo(new byte[100]);
      assertThat(responses.getLast().getMessage().getSystemProperties().getDeliveryAttempt())
          .isEqualTo(1);
    }
  }

  @Test
  void incompleteRequestsOfTwiceTheMemoryBudgetAffectNoOtherClient() throws Exception {
    EventLoopGroup eventLoops = NettyRuntime.createEventLoops(1);
    try {
      Channel connection =
          new Bootstrap()
              .group(eventLoops)
              .channel(NioSocketChannel.class)
              .handler(Http2FrameCodecBuilder.forClient().gracefulShutdownTimeoutMillis(0).build())
              .connect(address.resolveAddress())
              .sync()
              .channel();
      connection.pipeline().addLast(new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
      ByteBuf request =
          Unpooled.directBuffer()
              .writeByte(0)
              .writeInt(Limits.MAX_BODY_BYTES)
              .writeZero(Limits.MAX_BODY_BYTES - 1);
      List<CompletableFuture<String>> responses = new ArrayList<>();
      for (int index = 0; index < 128; index++) {
        responses.add(writeUnfinishedCall(connection, request.retainedDuplicate()));
        assertThat(sendMessage(buildMessage(new byte[1000]))).isEqualTo(Code.OK);
      }
      request.release();

      assertThat(responses)
          .map(CompletableFuture::join)
          .allMatch(text -> text.contains("no buffer space") || text.contains("incomplete after"));
      assertThat(sendMessage(buildMessage(new byte[Limits.MAX_BODY_BYTES]))).isEqualTo(Code.OK);
    } finally {
      NettyRuntime.stopEventLoops(eventLoops);
    }
  }

  /** Returns the future text of the response, once the node has read or refused {@code data}. */
  private static CompletableFuture<String> writeUnfinishedCall(Channel connection, ByteBuf data)
      throws InterruptedException {
    CompletableFuture<String> response = new CompletableFuture<>();
    Channel stream =
        new Http2StreamChannelBootstrap(connection)
            .handler(
                new SimpleChannelInboundHandler<Http2DataFrame>() {
                  @Override
                  protected void channelRead0(ChannelHandlerContext context, Http2DataFrame frame) {
                    response.complete(frame.content().toString(UTF_8));
                  }
                })
            .open()
            .sync()
            .getNow();
    var _ =
        stream.write(
            new DefaultHttp2HeadersFrame(
                new DefaultHttp2Headers()
                    .method("POST")
                    .scheme("http")
                    .authority("node")
                    .path("/" + SEND.getFullMethodName())
                    .add("content-type", "application/grpc")
                    .add("te", "trailers")));
    stream.writeAndFlush(new DefaultHttp2DataFrame(data)).await();
    return response;
  }

  private ManagedChannel openChannel() {
    return NettyChannelBuilder.forAddress(address.host(), address.port()).usePlaintext().build();
  }

  private Message.Builder buildMessage(byte[] body) {
    return Message.newBuilder()
        .setTopic(topic)
        .setBody(ByteString.copyFrom(body))
        .setSystemProperties(SystemProperties.newBuilder().setMessageId("id"));
  }

  private Message.Builder buildCompressedMessage(byte[] body) {
    Message.Builder message = buildMessage(body);
    message.getSystemPropertiesBuilder().setBodyEncoding(Encoding.GZIP);
    return message;
  }

  private static byte[] compressZeros(int byteCount) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream stream = new GZIPOutputStream(compressed)) {
      stream.write(new byte[byteCount]);
    }
    return compressed.toByteArray();
  }

  private Code sendMessage(Message.Builder message) {
    return sendBytes(SendMessageRequest.newBuilder().addMessages(message).build().toByteArray());
  }

  private Code sendBytes(byte[] request) {
    MethodDescriptor.Marshaller<InputStream> identity =
        new MethodDescriptor.Marshaller<>() {
          @Override
          public InputStream stream(InputStream value) {
            return value;
          }

          @Override
          public InputStream parse(InputStream stream) {
            return stream;
          }
        };
    return ClientCalls.blockingUnaryCall(
            channel,
            SEND.toBuilder(identity, SEND.getResponseMarshaller()).build(),
            CallOptions.DEFAULT,
            new ByteArrayInputStream(request))
        .getStatus()
        .getCode();
  }
}
