package io.pomelo.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import apache.rocketmq.v2.MessagingServiceGrpc;
import apache.rocketmq.v2.RecallMessageRequest;
import apache.rocketmq.v2.Resource;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import io.pomelo.client.Credentials;
import io.pomelo.client.runtime.ConnectionSecurity;
import io.pomelo.connector.request.RequestSigner;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.node.NodeHealthRequest;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;

/**
 * The protocols in which a node checks credentials. Each request needs the permission {@code
 * monitor} or {@code produce=orders}, and uses a new connection to that one node.
 */
enum NodePort {
  NATIVE {
    @Override
    String sendRequest(NodeConfig node, Credentials credentials) throws IOException {
      try {
        NodeConnector.forCredentials(credentials)
            .createClient(node.clientAddress())
            .sendRequest(
                FrameType.GET_NODE_HEALTH, new NodeHealthRequest(FormatVersion.CURRENT), TIMEOUT);
        return "";
      } catch (IOException | RuntimeException e) {
        if (!isRefusal(e.toString())) {
          throw e;
        }
        return e.toString();
      }
    }
  },

  HTTP {
    @Override
    String sendRequest(NodeConfig node, Credentials credentials)
        throws IOException, InterruptedException {
      String token = credentials.getName() + ":" + credentials.getSecret().value();
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("https://" + node.httpAddress() + "/metrics"))
              .header(
                  "Authorization",
                  "Basic " + Base64.getEncoder().encodeToString(token.getBytes(UTF_8)))
              .timeout(TIMEOUT)
              .build();
      try (HttpClient client = HttpClient.newBuilder().sslContext(createTls(credentials)).build()) {
        return client.send(request, BodyHandlers.ofString()).body();
      }
    }
  },

  REMOTING {
    private static final int GET_BROKER_RUNTIME_INFO = 28;

    @Override
    String sendRequest(NodeConfig node, Credentials credentials) throws IOException {
      byte[] header =
          """
          {"code":%d,"language":"JAVA","version":453,"opaque":1,"flag":0,\
          "extFields":{"AccessKey":"%s","Signature":"%s"}}"""
              .formatted(
                  GET_BROKER_RUNTIME_INFO,
                  credentials.getName(),
                  Base64.getEncoder().encodeToString(signText(credentials, credentials.getName())))
              .getBytes(UTF_8);
      HostPort address = node.rocketMqAddress();
      try (Socket socket =
          createTls(credentials).getSocketFactory().createSocket(address.host(), address.port())) {
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        DataOutputStream output = new DataOutputStream(socket.getOutputStream());
        output.writeInt(Integer.BYTES + header.length);
        output.writeInt(header.length);
        output.write(header);
        DataInputStream input = new DataInputStream(socket.getInputStream());
        return new String(input.readNBytes(input.readInt()), UTF_8);
      }
    }
  },

  GRPC {
    @Override
    String sendRequest(NodeConfig node, Credentials credentials) throws IOException {
      return sendGrpcRequest(node, credentials, Instant.now());
    }
  };

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Returns whether the request passes the checks of its credential. Throws without a response. */
  boolean acceptsCredentials(NodeConfig node, Credentials credentials)
      throws IOException, InterruptedException {
    return !isRefusal(sendRequest(node, credentials));
  }

  /** Returns the text of the response. */
  abstract String sendRequest(NodeConfig node, Credentials credentials)
      throws IOException, InterruptedException;

  static String sendGrpcRequest(NodeConfig node, Credentials credentials, Instant signingTime)
      throws IOException {
    String dateTime =
        DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'")
            .format(signingTime.atOffset(ZoneOffset.UTC));
    Metadata headers = new Metadata();
    putHeader(headers, "x-mq-client-id", "probe");
    putHeader(headers, "x-mq-date-time", dateTime);
    putHeader(
        headers,
        "authorization",
        "MQv2-HMAC-SHA1 Credential=%s, SignedHeaders=x-mq-date-time, Signature=%s"
            .formatted(
                credentials.getName(), HexFormat.of().formatHex(signText(credentials, dateTime))));
    HostPort address = node.rocketMqAddress();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(address.host(), address.port())
            .sslContext(
                GrpcSslContexts.configure(
                        ConnectionSecurity.configureClient(credentials.getAuthorities()))
                    .build())
            .build();
    try {
      return MessagingServiceGrpc.newBlockingStub(channel)
          .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
          .withDeadlineAfter(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .recallMessage(
              RecallMessageRequest.newBuilder()
                  .setTopic(Resource.newBuilder().setName("orders"))
                  .build())
          .getStatus()
          .getMessage();
    } catch (StatusRuntimeException e) {
      if (!isRefusal(e.toString())) {
        throw e;
      }
      return e.toString();
    } finally {
      channel.shutdownNow();
    }
  }

  private static void putHeader(Metadata headers, String name, String value) {
    headers.put(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER), value);
  }

  private static boolean isRefusal(String response) {
    return response.contains("name or secret is wrong")
        || response.contains("lacks the permission");
  }

  private static byte[] signText(Credentials credentials, String text) {
    return new RequestSigner().computeSignature(credentials.getSecret(), text.getBytes(UTF_8));
  }

  private static SSLContext createTls(Credentials credentials) throws IOException {
    return ((JdkSslContext)
            ConnectionSecurity.configureClient(credentials.getAuthorities())
                .sslProvider(SslProvider.JDK)
                .build())
        .context();
  }
}
