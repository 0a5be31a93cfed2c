package io.pomelo.server;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.SettingTable;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.raft.config.PeerTransport;
import io.pomelo.server.backup.BackupJobs;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.IoOptions.ThreadRole;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.SecurityOptions;
import io.pomelo.server.config.Volumes;
import io.pomelo.server.environment.NodeEnvironment;
import io.pomelo.server.leadership.StolenTime;
import io.pomelo.server.objectstore.NodeStore;
import io.pomelo.server.security.ConnectionLimits;
import io.pomelo.server.security.NodeSecurity;
import io.pomelo.server.security.PrivateFiles;
import io.pomelo.server.support.Failures;
import io.pomelo.server.transport.ClientListener;
import io.pomelo.server.transport.HttpListener;
import io.pomelo.server.transport.NodeConnections;
import io.pomelo.server.transport.PeerFrameType;
import io.pomelo.server.transport.PeerNetwork;
import io.pomelo.server.transport.RelayOpener;
import io.pomelo.server.transport.ReplicaThread;
import io.pomelo.server.transport.RocketMqListener;
import io.pomelo.server.transport.Sockets;
import io.pomelo.server.transport.ThreadLoads;
import io.pomelo.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's lifetime: its data directory, threads and ports. */
public final class Node implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final NodeConfig config;
  private final @Nullable NodeSecurity security;
  private final NodeDirectory directory;
  private final ReplicaThread replicaThread;
  private final @Nullable NodeCredentials credentials;
  private final NodeRouter router;
  private final ClientListener clientListener;
  private final RocketMqListener rocketMqListener;
  private final HttpListener httpListener;
  private final PeerNetwork peerNetwork;
  private final StorageThreads brokerThreads;
  private final StorageThreads controllerThreads;
  private final ThreadLoads threadLoads = new ThreadLoads();
  private final StolenTime stolenTime = new StolenTime(Path.of("/proc/stat"), Clock.SYSTEM);
  private final LogLevels logLevels = new LogLevels();
  private final @Nullable NodeStore objectStore;
  private final AtomicBoolean closed = new AtomicBoolean();

  private Node(NodeConfig config, FileSystem fileSystem, Consumer<Throwable> failureHandler)
      throws IOException {
    this.config = config;
    security = NodeSecurity.loadIfConfigured(config);
    if (security != null) {
      // The log and the checkpoints contain the credentials' secrets.
      PrivateFiles.restrictDataDirectory(config.dataDirectory());
    }
    ConnectionLimits connectionLimits = new ConnectionLimits(config.security());
    directory = NodeDirectory.open(config, fileSystem, new SecureRandom());
    replicaThread = new ReplicaThread(config.io(), this::poll, failureHandler);
    brokerThreads =
        new StorageThreads(
            "broker",
            replicaThread,
            config.budgets().getColdReadThreadCount(),
            config.io().getSpinTime(ThreadRole.LOG));
    controllerThreads = new StorageThreads("controller", replicaThread, 1, Duration.ZERO);
    objectStore = config.objectStore() == null ? null : new NodeStore(config.objectStore());
    NodeEnvironment environment =
        new NodeEnvironment(
            Clock.SYSTEM,
            new SplittableRandom(),
            fileSystem,
            Sockets.ALLOCATOR,
            ProcessHandle.current().pid(),
            brokerThreads.getExecutors(),
            controllerThreads.getExecutors(),
            this::createTransport,
            new NodeConnections(replicaThread, this::findPeer, security),
            security == null ? () -> "" : security::getNodeSecret,
            objectStore == null ? null : objectStore.getConnection());
    router =
        new NodeRouter(
            directory,
            ReplicaLimits.deriveFrom(config.budgets(), config.scrub(), config.io()),
            environment);

    clientListener =
        new ClientListener(
            config.budgets(), config.io(), replicaThread, router, connectionLimits, security);
    peerNetwork = new PeerNetwork(config.nodeId(), config.io(), replicaThread, router, security);
    clientListener.enableRelays(new RelayOpener(config.nodeId(), replicaThread, router, security));
    peerNetwork.acceptRelayedClients(clientListener);
    rocketMqListener = new RocketMqListener(config, connectionLimits, security);
    if (objectStore != null) {
      router.connectObjectStore(
          objectStore, new BackupJobs(config, objectStore.getConnection().store()));
    }
    router.connectAdapters(rocketMqListener, replicaThread);
    router.setSettingsListener(settings -> applySettings(settings, connectionLimits));
    router.setDataVolume(Volumes.inspectDataVolume(config).orElse(null));
    router.setProcessMetrics(
        samples -> {
          clientListener.collectMetrics(samples);
          threadLoads.collectMetrics(samples);
          fileSystem
              .countWrittenBytes()
              .forEach(
                  (kind, byteCount) ->
                      samples.add(
                          new MetricSample(
                              Metric.WRITTEN_BYTES_TOTAL,
                              kind.getLabel(),
                              byteCount.doubleValue())));
        });
    if (security == null) {
      credentials = null;
    } else {
      credentials = new NodeCredentials(directory, router, security, environment);
      router.connectSecurity(security, credentials);
    }
    httpListener =
        new HttpListener(
            config, new ReplicaThreadInspector(router, directory, replicaThread), security);
  }

  private void applySettings(SettingTable settings, ConnectionLimits connectionLimits) {
    logLevels.applyLevels(settings.getValue(ClusterSetting.LOG_LEVEL));
    SecurityOptions limits = config.security().overrideLimits(settings);
    connectionLimits.setOptions(limits);
    if (security != null) {
      security.setMaxConnections(connectionLimits.getMaxConnections());
    }
  }

  /** See {@link NodeRouter#getRestartRequest}. It completes on the replica thread. */
  CompletableFuture<Void> getRestartRequest() {
    return router.getRestartRequest();
  }

  /** {@code handler} runs on the replica thread when an operator asks the node to stop. */
  void setStopHandler(Runnable handler) {
    router.setStopHandler(handler);
  }

  /**
   * Recovers the data directory, and then opens the ports, so that no client waits on a node that
   * cannot answer yet.
   *
   * @param failureHandler receives a later failure, after which the node no longer acts
   */
  public static Node start(
      NodeConfig config, FileSystem fileSystem, Consumer<Throwable> failureHandler)
      throws IOException {
    Node node =
        new Node(NodeDirectory.applyStoredGroup(config, fileSystem), fileSystem, failureHandler);
    node.replicaThread.start();
    node.replicaThread.execute(node.threadLoads::addCurrentThread);
    node.clientListener.registerThreads(node.threadLoads);
    try {
      node.recoverReplicas();
      node.checkObjectStore();
      node.peerNetwork.bindAddress(new HostPort(config.listenHost(), config.peerAddress().port()));
      node.clientListener.bindAddress(
          new HostPort(config.listenHost(), config.clientAddress().port()));
      // A stock client then tries its next name server.
      if (!node.config.isSpare()) {
        node.rocketMqListener.bindAddress(node.clientListener);
      }
      node.httpListener.bindAddress(node.clientListener);
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    if (node.security != null) {
      node.security.startReloading();
    }
    LOGGER.info("Started {}", node.config.describeValues());
    return node;
  }

  private void recoverReplicas() throws IOException {
    if (credentials != null) {
      credentials.loadFiles();
    }
    BootstrapPlan plan = directory.readPlan();
    if (plan == null) {
      LOGGER.info("Waiting for 'pomelo cluster bootstrap', or for a node of an existing cluster");
      return;
    }
    try {
      CompletableFuture.runAsync(() -> router.startReplicas(plan), replicaThread).join();
    } catch (CompletionException e) {
      throw new IOException(
          "cannot recover " + config.dataDirectory() + ": " + Failures.describeFailure(e), e);
    }
  }

  /** Only a node whose group has never used an object store waits for it, or fails with it. */
  private void checkObjectStore() throws IOException {
    NodeStore store = objectStore;
    if (store == null
        || CompletableFuture.supplyAsync(this::hasOpenedArchive, replicaThread).join()) {
      return;
    }
    store.checkFirstUse();
    BootstrapPlan plan = directory.readPlan();
    if (plan != null) {
      store.checkCluster(plan.clusterId());
    }
  }

  private boolean hasOpenedArchive() {
    return router
        .getReplicas()
        .filter(replicas -> replicas.getBroker().getArchive().wasOpened())
        .isPresent();
  }

  private @Nullable NodeMetadata findPeer(int peerId) {
    return router.findPeer(peerId);
  }

  private PeerTransport createTransport(PeerFrameType type) {
    return (nodeId, message) -> peerNetwork.sendMessage(type, nodeId, message);
  }

  private void poll() {
    NodeReplicas replicas = router.getReplicas().orElse(null);
    if (replicas != null) {
      double pacingShare = threadLoads.updatePacingShare();
      // A spinning thread is always loaded, and makes others wait, although its core is spare.
      replicas
          .getBrokerReplica()
          .setCpuPacingShare(config.io().spinningThreads().isEmpty() ? pacingShare : 0);
      replicas.getBrokerReplica().setStolenPercent(stolenTime.updatePercent());
      rocketMqListener.setFenced(replicas.getBrokerReplica().getRegion().isFenced());
      replicas.poll();
      replicaThread.setMaxPollDelayMs(replicas.getMaxPollDelayMs());
      clientListener.setCommitIntervalNanos(
          replicas.getBrokerReplica().getLog().getCommitIntervalNanos());
    }
    router.poll();
    if (credentials != null) {
      credentials.poll();
    }
    clientListener.flushResponses();
  }

  /** Moves leadership and RocketMQ clients to other nodes, and then releases everything. */
  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    directory.withdrawRocketMqAddress();
    awaitCompletion(transferLeadership(), TRANSFER_TIMEOUT);
    if (rocketMqListener.isStarted() || router.mayBeInRoutes()) {
      awaitCompletion(
          rocketMqListener.drainClients(router.mayBeInRoutes()),
          config.rocketMqDrainTime().plus(CLOSE_TIMEOUT));
      // An election may have returned the leadership meanwhile.
      awaitCompletion(transferLeadership(), TRANSFER_TIMEOUT);
    }
    awaitCompletion(CompletableFuture.runAsync(this::closeReplicas, replicaThread), CLOSE_TIMEOUT);
    clientListener.close();
    rocketMqListener.close();
    httpListener.close();
    peerNetwork.close();
    replicaThread.close();
    if (objectStore != null) {
      objectStore.close();
    }
    if (security != null) {
      security.close();
    }
    // While a write is unfinished, the lock must keep another node out of the directory.
    boolean brokerFinished = brokerThreads.stopThreads(CLOSE_TIMEOUT);
    if (controllerThreads.stopThreads(CLOSE_TIMEOUT) && brokerFinished) {
      directory.close();
    }
    LOGGER.info("Stopped node {}", config.nodeId());
    logLevels.applyLevels("");
  }

  private CompletableFuture<Void> transferLeadership() {
    return CompletableFuture.supplyAsync(router::getReplicas, replicaThread)
        .thenComposeAsync(
            replicas ->
                replicas.map(NodeReplicas::transferLeadership).orElseGet(CompletableFuture::allOf),
            replicaThread);
  }

  private void closeReplicas() {
    replicaThread.haltTasks();
    router.getReplicas().ifPresent(NodeReplicas::close);
    clientListener.flushResponses();
  }

  private static void awaitCompletion(CompletableFuture<?> step, Duration timeout) {
    try {
      step.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS).join();
    } catch (CompletionException e) {
      LOGGER.warn("Continuing to stop after {}", Failures.describeFailure(e));
    }
  }
}
