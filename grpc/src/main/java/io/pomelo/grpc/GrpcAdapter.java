package io.pomelo.grpc;

import io.netty.channel.Channel;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.connector.ConnectorOptions;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.producer.PauseDetector;
import io.pomelo.grpc.consumer.ReceiptService;
import io.pomelo.grpc.consumer.TopicConsumers;
import io.pomelo.grpc.producer.GrpcSendService;
import io.pomelo.grpc.producer.GrpcTransactionService;
import io.pomelo.grpc.session.GrpcRouteService;
import io.pomelo.grpc.session.IsolationMonitor;
import io.pomelo.grpc.session.TelemetryService;
import io.pomelo.grpc.transport.CallDispatcher;
import io.pomelo.grpc.transport.GrpcConnections;
import io.pomelo.grpc.transport.GrpcServer;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.security.ConnectionLogin;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One node's RocketMQ gRPC endpoint. It serves the topics of all broker groups. */
public final class GrpcAdapter implements AutoCloseable {
  private final Gateway gateway;
  private final GrpcConnections connections;
  private final GrpcServer server;
  private final IsolationMonitor isolation;
  private final TelemetryService telemetry;
  private final TopicConsumers consumers;
  private final GrpcTransactionService transactions;

  /**
   * Any thread may create and close it. The other methods belong to the event loop of {@code
   * runtime}.
   */
  public GrpcAdapter(ClientRuntime runtime, ConnectorOptions options, PauseDetector pauses) {
    gateway = options.createGateway(runtime, this::hasConnections);
    connections =
        new GrpcConnections(
            runtime,
            gateway.getClock(),
            () ->
                gateway.isGroupTimeKnown()
                    ? OptionalLong.of(gateway.getEarliestTimeMs())
                    : OptionalLong.empty(),
            pauses,
            options.bufferBytes());
    BatchingProducer producer =
        new BatchingProducer(gateway.getCluster(), options.createProducerOptions());
    transactions = new GrpcTransactionService(gateway, options.createProducerOptions());
    isolation = new IsolationMonitor(gateway, connections);
    telemetry = new TelemetryService(gateway, transactions);
    consumers = new TopicConsumers(gateway, producer, options.bufferBytes());

    CallDispatcher dispatcher = new CallDispatcher(connections);
    new GrpcRouteService(gateway, options.proxy()).registerHandlers(dispatcher);
    telemetry.registerHandlers(dispatcher);
    new GrpcSendService(gateway, producer, transactions).registerHandlers(dispatcher);
    transactions.registerHandlers(dispatcher);
    new ReceiptService(gateway, consumers).registerHandlers(dispatcher);
    server = new GrpcServer(connections, dispatcher.buildService());
  }

  /**
   * Starts to serve a client's {@code channel}, which must belong to the adapter's event loop.
   *
   * @param login null on a node without security
   */
  public void serveChannel(Channel channel, @Nullable ConnectionLogin login) {
    if (!isolation.admitConnection()) {
      var _ = channel.close();
      return;
    }
    server.serveChannel(channel, login);
    gateway.startMetadataRefresh();
  }

  /**
   * Sends clients to their next address, but only after they have acknowledged their messages here.
   */
  public CompletableFuture<Void> drainClients() {
    return consumers
        .stopConsumers()
        .thenCompose(
            _ -> {
              CompletableFuture<Void> termination =
                  server.finishCalls(gateway.getRuntime().getBlockingExecutor());
              telemetry.closeStreams();
              consumers.endPolls();
              return termination;
            });
  }

  public List<Long> listProducerHashes() {
    return transactions.listProducerHashes();
  }

  /** Returns the items of the response to CALL_GRPC_ADAPTER. */
  public CompletableFuture<List<? extends Encodable>> handlePeerRequest(byte[] request) {
    return consumers.handlePeerRequest(request);
  }

  @Override
  public void close() {
    server.close();
  }

  private boolean hasConnections() {
    return !connections.isEmpty();
  }
}
