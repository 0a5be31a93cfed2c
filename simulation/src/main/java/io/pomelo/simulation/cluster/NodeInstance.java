package io.pomelo.simulation.cluster;

import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.server.NodeDirectory;
import io.pomelo.server.NodeReplicas;
import io.pomelo.server.NodeRouter;
import io.pomelo.server.environment.NodeEnvironment;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.storage.file.FileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One process of a node: the counterpart of the server's {@code Node}, around the same {@link
 * NodeRouter}.
 */
public final class NodeInstance {
  private static final long POLL_INTERVAL_NANOS = 10 * Kernel.MILLISECOND;

  private final SimulatedProcess process;
  private final Machine machine;
  private final SimulatedCluster cluster;
  private final Cpu cpu;
  private final EventLoop replicaThread;
  private final IoThreads ioThreads;
  private @Nullable NodeDirectory directory;
  private @Nullable NodeRouter router;
  private boolean isStopping;
  private boolean isClosed;

  NodeInstance(SimulatedProcess process, Machine machine, SimulatedCluster cluster) {
    this.process = process;
    this.machine = machine;
    this.cluster = cluster;
    cpu = new Cpu(process.getKernel());
    replicaThread = new EventLoop(process, this::poll, cpu::getBusyNanos);
    ioThreads = new IoThreads(process, machine.getDisk());
    replicaThread.execute(
        () -> {
          try {
            recoverNode();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  public Cpu getCpu() {
    return cpu;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Stops as on SIGTERM, and checks that every buffer and file was released. */
  public void stopGracefully() {
    if (!isStopping) {
      isStopping = true;
      replicaThread.execute(
          () -> {
            var _ =
                findReplicas()
                    .map(NodeReplicas::transferLeadership)
                    .orElseGet(CompletableFuture::allOf)
                    .thenRun(() -> replicaThread.execute(this::closeReplicas));
          });
    }
  }

  private void drainAndStop() {
    if (machine.getDrainNanos() == 0 || findReplicas().isEmpty()) {
      stopGracefully();
    } else {
      process.scheduleTask(machine.getDrainNanos(), this::stopGracefully);
    }
  }

  /** As {@link #stopGracefully}, but at once and without a leadership transfer. */
  public void closeReplicas() {
    findReplicas().ifPresent(NodeReplicas::close);
    isClosed = true;
    machine.getHost().closeSockets();
  }

  Optional<NodeReplicas> findReplicas() {
    return router == null || isClosed ? Optional.empty() : router.getReplicas();
  }

  /** Returns nothing until the process has opened its data directory. */
  Optional<NodeDescriptor> findDescriptor() {
    return Optional.ofNullable(directory).map(NodeDirectory::getDescriptor);
  }

  Optional<BootstrapPlan> findPlan() {
    return Optional.ofNullable(router).map(NodeRouter::getPlan);
  }

  void acceptPlan(BootstrapPlan plan) {
    replicaThread.execute(
        () -> {
          if (!isStopping) {
            Objects.requireNonNull(router).acceptPlan(plan);
          }
        });
  }

  void terminate() {
    process.terminate();
    ioThreads.interruptTasks();
  }

  private void recoverNode() throws IOException {
    RandomGenerator random = process.getKernel().getRandom();
    FileSystem fileSystem = machine.getDisk().getFileSystem();
    PeerLinks peerLinks = new PeerLinks(machine, cluster, replicaThread);
    directory = NodeDirectory.open(machine.loadConfig(), fileSystem, random);
    NodeRouter newRouter =
        new NodeRouter(
            directory,
            machine.getLimits(),
            new NodeEnvironment(
                machine.getClock(),
                random,
                fileSystem,
                process.getAllocator(),
                /* processId= */ 1,
                ioThreads.createExecutors(replicaThread),
                ioThreads.createExecutors(replicaThread),
                peerLinks::createTransport,
                this::sendRequest,
                () -> "",
                cluster
                    .findObjectStore()
                    .map(store -> store.createConnection(process))
                    .orElse(null)));
    router = newRouter;
    var _ = newRouter.getRestartRequest().thenRun(this::drainAndStop);
    BootstrapPlan plan = directory.readPlan();
    if (plan != null) {
      newRouter.startReplicas(plan);
    }
    peerLinks.bindPort(newRouter);
    machine
        .getHost()
        .bindPort(
            Machine.CLIENT_PORT,
            replicaThread,
            socket -> new AcceptedClient(socket, process, cpu, machine, cluster, newRouter));
    schedulePoll();
  }

  private void sendRequest(
      int nodeId, FrameType type, Encodable body, NodeRequestSender.Callback callback) {
    SingleRequest.sendRequest(
        machine.getHost(),
        replicaThread,
        cluster.resolveNode(
            findPlan().map(_ -> Objects.requireNonNull(router).findPeer(nodeId)).orElse(null),
            nodeId),
        type,
        body,
        callback::onResponse,
        callback::onFailure);
  }

  private void schedulePoll() {
    process.scheduleTask(
        POLL_INTERVAL_NANOS,
        () -> {
          schedulePoll();
          if (cpu.getBusyNanos() == 0) {
            poll();
          }
        });
  }

  private void poll() {
    findReplicas()
        .ifPresent(
            replicas -> {
              long appliedPosition = replicas.getBrokerReplica().getAppliedPosition();
              replicas.poll();
              Objects.requireNonNull(router).poll();
              cpu.recordWork(
                  Math.max(0, replicas.getBrokerReplica().getAppliedPosition() - appliedPosition));
              findPlan()
                  .ifPresent(
                      plan ->
                          cluster.recordPlan(
                              plan,
                              replicas
                                  .getBrokerReplica()
                                  .getStateMachine()
                                  .getMetadata()
                                  .getTopology()));
              cluster.getObservers().forEach(observer -> observer.onPolled(machine, replicas));
            });
    if (isClosed && ioThreads.isIdle() && replicaThread.isIdle()) {
      exitProcess();
    }
  }

  private void exitProcess() {
    process.exitNormally();
    int handleCount = machine.getDisk().getFileSystem().getOpenHandleCount();
    if (handleCount != 0) {
      process.getKernel().failRun(machine + " leaked " + handleCount + " open files");
    }
    machine.killProcess();
  }
}
