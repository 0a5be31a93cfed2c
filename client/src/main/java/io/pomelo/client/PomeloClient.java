package io.pomelo.client;

import io.pomelo.client.admin.ClusterAdminClient;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.LeaderConnector;
import io.pomelo.client.consumer.ConsumerFactory;
import io.pomelo.client.inspection.ClusterPositionResolver;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.client.producer.BatchingTransactionProducer;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.NettyRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.client.transaction.AsyncChecker;
import io.pomelo.protocol.Limits;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster, and the factory of its producers and consumers, which share one event
 * loop thread and one socket per node. It is thread-safe, and most applications need only one.
 */
public final class PomeloClient implements AutoCloseable {
  private final ClusterClient cluster;
  private final ConsumerFactory consumerFactory;

  private PomeloClient(ClusterClient cluster) {
    this.cluster = cluster;
    cluster.getMetadataCache().setNeedsAllTopics(false);
    consumerFactory =
        new ConsumerFactory(cluster, new ClusterPositionResolver(cluster), /* isInNode= */ false);
  }

  public static Builder builder() {
    return new Builder();
  }

  /**
   * Loads the metadata, and connects to the leaders that store {@code topics}. This is optional. It
   * reveals a wrong address, credential or topic at start-up, and saves the first sends that time.
   *
   * @throws io.pomelo.protocol.PomeloException if a topic does not exist, or if no node or one of
   *     those leaders is reached within the request timeout
   */
  public void connect(String... topics) {
    ClientFuture.runBlocking(cluster.getRuntime(), () -> connectAsync(topics));
  }

  public CompletableFuture<Void> connectAsync(String... topics) {
    return LeaderConnector.connectToLeaders(cluster, List.of(topics));
  }

  public Producer newProducer() {
    return newProducer(ProducerOptions.DEFAULT);
  }

  public Producer newProducer(ProducerOptions options) {
    return new BatchingProducer(cluster, options);
  }

  /**
   * Returns a member of {@code producerGroup}, which answers checks from now on. The members of a
   * group must share the database that {@code checker} reads.
   */
  public TransactionProducer newTransactionProducer(
      String producerGroup, TransactionChecker checker) {
    return newTransactionProducer(producerGroup, checker, ProducerOptions.DEFAULT);
  }

  public TransactionProducer newTransactionProducer(
      String producerGroup, TransactionChecker checker, ProducerOptions options) {
    Limits.checkName("producer group", producerGroup);
    return BatchingTransactionProducer.start(
        cluster,
        options,
        producerGroup,
        AsyncChecker.fromBlocking(Objects.requireNonNull(checker, "checker"), cluster.getRuntime()),
        groupId -> true);
  }

  /**
   * Configures a member of {@code consumerGroup}. The members share the queues and the progress.
   */
  public ConsumerBuilder newConsumer(String consumerGroup) {
    return consumerFactory.newConsumer(consumerGroup);
  }

  /** Configures a reader, which receives all retained messages and creates no subscription. */
  public ConsumerBuilder newReader() {
    return consumerFactory.newReader();
  }

  public AdminClient newAdminClient() {
    cluster.getMetadataCache().setNeedsAllTopics(true);
    return new ClusterAdminClient(cluster);
  }

  /**
   * Closes all consumers, waits for incomplete sends and requests, and closes the connections. In a
   * message handler of this client it returns at once, and closing continues after the handler.
   */
  @Override
  public void close() {
    if (consumerFactory.isHandlerThread()) {
      var unused = closeAsync();
    } else {
      ClientFuture.runBlocking(cluster.getRuntime(), this::closeAsync);
    }
  }

  public CompletableFuture<Void> closeAsync() {
    return cluster.closeAsync();
  }

  /** Configures a client. Only {@link #servers} is required. */
  public static final class Builder {
    private List<ServerAddress> servers = List.of();
    private Duration requestTimeout = Timeouts.DEFAULT;
    private boolean compression;
    private @Nullable Credentials credentials;
    private Supplier<ClientRuntime> runtimeFactory = NettyRuntime::new;

    private Builder() {}

    /** Sets the nodes through which the others are discovered, as {@code HOST:PORT[,HOST:PORT]}. */
    public Builder servers(String... servers) {
      this.servers =
          Arrays.stream(servers)
              .flatMap(list -> Arrays.stream(list.split(",", -1)))
              .filter(server -> !server.isBlank())
              .map(ServerAddress::parse)
              .distinct()
              .toList();
      return this;
    }

    /**
     * Limits decisions, timer cancellations and administrative calls, retries included. The default
     * is 10 s. Sends have {@link ProducerOptions#sendTimeout} instead.
     */
    public Builder requestTimeout(Duration requestTimeout) {
      Timeouts.checkTimeout("request timeout", requestTimeout);
      this.requestTimeout = requestTimeout;
      return this;
    }

    /** Connects with TLS and authenticates. A cluster without security needs null, the default. */
    public Builder credentials(@Nullable Credentials credentials) {
      this.credentials = credentials;
      return this;
    }

    /** Runs the client on one of {@code eventLoops} instead of on a thread of its own. */
    public Builder eventLoops(EventLoops eventLoops) {
      runtimeFactory = eventLoops::createRuntime;
      return this;
    }

    /**
     * Compresses this client's batches and deliveries on the network with LZ4, which reduces JSON
     * to about a third. It is off by default, because it costs CPU time at both ends. Turn it on
     * for compressible bodies, such as JSON, where the network is the limit; see
     * journal/compression.md.
     */
    public Builder compression(boolean isEnabled) {
      this.compression = isEnabled;
      return this;
    }

    /** Replaces the client's threads, clock and sockets, for simulation. The client closes it. */
    public Builder runtime(ClientRuntime runtime) {
      runtimeFactory = () -> runtime;
      return this;
    }

    /** Returns a client, which connects when it is first used. */
    public PomeloClient build() {
      if (servers.isEmpty()) {
        throw new IllegalArgumentException("servers must contain at least one HOST:PORT address");
      }
      ClientRuntime runtime = runtimeFactory.get();
      if (compression) {
        runtime.enableCompression();
      }
      if (credentials != null) {
        runtime.enableSecurity(credentials.createConnectionSecurity());
      }
      return new PomeloClient(new ClusterClient(runtime, servers, requestTimeout));
    }
  }
}
