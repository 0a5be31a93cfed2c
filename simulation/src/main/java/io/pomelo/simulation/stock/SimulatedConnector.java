package io.pomelo.simulation.stock;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.SendResult;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.connector.ConnectorOptions;
import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.message.DueTimes;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.CheckRelay;
import io.pomelo.connector.producer.GrpcSender;
import io.pomelo.connector.producer.PauseDetector;
import io.pomelo.connector.producer.ProducerGroups;
import io.pomelo.connector.producer.RecallRelay;
import io.pomelo.connector.producer.RemotingSender;
import io.pomelo.connector.producer.SendAge;
import io.pomelo.connector.producer.SendRelay;
import io.pomelo.connector.producer.StockConnection;
import io.pomelo.connector.producer.StockMessage;
import io.pomelo.connector.request.Failures;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.security.Principal;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.network.Socket;
import io.pomelo.simulation.workload.SimulatedRuntime;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The connector of one node's process. It translates {@link StockFrame}s for the production rules.
 */
final class SimulatedConnector {
  static final int PORT = 7402;

  private static final String PRODUCER_GROUP = "stock-producers";
  private static final long BUFFER_BYTES = 8 << 20;

  private final SimulatedProcess process;
  private final StockFrame.Codec codec;
  private final CallHistory history;
  private final Gateway gateway;
  private final PauseDetector pauses;
  private final BatchingProducer producer;
  private final SendRelay sends;
  private final RecallRelay recalls;
  private final ProducerGroups groups;
  private final MessageReader reader;
  private final List<AcceptedConnection> connections = new ArrayList<>();
  private int lastClientPort;

  private SimulatedConnector(
      SimulatedProcess process,
      SimulatedRuntime runtime,
      Machine machine,
      StockFrame.Codec codec,
      CallHistory history) {
    this.process = process;
    this.codec = codec;
    this.history = history;
    ConnectorOptions options =
        new ConnectorOptions(
            machine.getConfig().nodeId(),
            machine.getConfig().groupId(),
            new ServerAddress(machine.getHost().getName(), Machine.CLIENT_PORT),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), PORT),
            BUFFER_BYTES);
    gateway = options.createGateway(runtime, () -> !connections.isEmpty());
    pauses = new PauseDetector(runtime.getClock());
    producer = new BatchingProducer(gateway.getCluster(), options.createProducerOptions());
    sends = new SendRelay(gateway);
    recalls = new RecallRelay(gateway);
    groups = new ProducerGroups(gateway, options.createProducerOptions(), this::findHalfMessage);
    reader = new MessageReader(gateway);
  }

  /**
   * The connector is paused and killed with {@code process}. It is never closed, so its buffers are
   * not tracked.
   */
  static void start(
      SimulatedProcess process,
      Machine machine,
      SimulatedCluster cluster,
      StockFrame.Codec codec,
      CallHistory history) {
    SimulatedRuntime runtime =
        new SimulatedRuntime(
            process,
            machine.getHost(),
            machine.getClock(),
            cluster,
            new UnpooledByteBufAllocator(false, true));
    SimulatedConnector connector =
        new SimulatedConnector(process, runtime, machine, codec, history);
    machine.getHost().bindPort(PORT, runtime.getEventLoop(), connector::acceptConnection);
    connector.recordProgress();
  }

  private void recordProgress() {
    pauses.recordProgress();
    gateway.getRuntime().schedule(PauseDetector.INTERVAL, this::recordProgress);
  }

  private Socket.Listener acceptConnection(Socket socket) {
    return new AcceptedConnection(socket);
  }

  private CompletableFuture<Optional<CheckRelay.HalfMessage>> findHalfMessage(
      OpenTransaction check) {
    MessageId id = Objects.requireNonNull(MessageId.tryParse(check.transactionId()));
    return reader
        .getLookups()
        .findHalfMessage(id)
        .thenApply(
            found ->
                found.map(
                    half ->
                        new CheckRelay.HalfMessage(
                            half.message(),
                            /* isShareable= */ false,
                            () -> sendCheck(id, half.message()))));
  }

  private boolean sendCheck(MessageId transactionId, RocketMqMessage message) {
    if (!connections.isEmpty()) {
      process
          .getKernel()
          .getRandom()
          .chooseElement(connections)
          .sendFrame(new StockFrame.Check(transactionId, message));
    }
    return !connections.isEmpty();
  }

  private final class AcceptedConnection implements Socket.Listener, StockConnection {
    private final Socket socket;
    private final SendAge age = new SendAge(gateway.getClock(), pauses);
    private final Set<Integer> cancelledRequestIds = new HashSet<>();
    private final ArrayDeque<CompletableFuture<Boolean>> probeAnswers = new ArrayDeque<>();
    private final List<Runnable> closeListeners = new ArrayList<>();

    /** The ports of different nodes' clients differ too. */
    private final InetSocketAddress address =
        new InetSocketAddress(
            InetAddress.getLoopbackAddress(),
            (gateway.getNodeId() * 4096 + ++lastClientPort) & 0xFFFF);

    AcceptedConnection(Socket socket) {
      this.socket = socket;
      gateway.getRuntime().execute(this::joinProducerGroup);
    }

    private void joinProducerGroup() {
      connections.add(this);
      gateway.startMetadataRefresh();
      groups.joinGroup(PRODUCER_GROUP, groupId -> groupId == gateway.getGroupId());
    }

    @Override
    public void onMessage(ByteBuf bytes) {
      switch (codec.decodeFrame(bytes)) {
        case StockFrame.Send send -> respondLater(send.requestId(), () -> storeSend(send));
        case StockFrame.Recall recall ->
            respondLater(
                recall.requestId(),
                () ->
                    recalls
                        .recallTimer(recall.handle(), CallHistory.TOPIC, Principal.UNSECURED)
                        .thenApply(_ -> Optional.empty()));
        case StockFrame.Decision decision -> {
          var _ = groups.relayDecision(PRODUCER_GROUP, decision.transactionId(), decision.state());
        }
        case StockFrame.Cancellation cancellation ->
            cancelledRequestIds.add(cancellation.requestId());
        case StockFrame.Heartbeat _ -> {}
        case StockFrame.ProbeAnswer _ -> probeAnswers.remove().complete(true);
        case StockFrame frame -> throw new IllegalArgumentException("a client has sent " + frame);
      }
    }

    private void respondLater(
        int requestId, Supplier<CompletableFuture<Optional<SendRelay.Acknowledgement>>> handler) {
      var _ =
          CompletableFuture.completedFuture(handler)
              .thenCompose(Supplier::get)
              .whenComplete(
                  (result, failure) -> {
                    Throwable cause = failure == null ? null : Failures.unwrapFailure(failure);
                    if (cause == null) {
                      result.ifPresent(acknowledgement -> acknowledgement.responseListener().run());
                    } else if (!(cause instanceof PomeloException
                        || cause instanceof RefusalException)) {
                      process.getKernel().failRun("a connector failed: " + cause, cause);
                    }
                    sendFrame(
                        new StockFrame.Response(
                            requestId, cause, cause == null ? result.orElse(null) : null));
                  });
    }

    private CompletableFuture<Optional<SendRelay.Acknowledgement>> storeSend(StockFrame.Send send) {
      SendDeadline deadline =
          new SendDeadline(
              gateway.getMonotonicNanos()
                  + TimeUnit.MILLISECONDS.toNanos(
                      SendAge.ATTEMPT_TIMEOUT_MS
                          - age.measureAgeMs(send.message().getEnvelope().bornAtMs())),
              () -> !isOpen() || cancelledRequestIds.contains(send.requestId()));
      return gateway
          .awaitPeerClocks()
          .thenCompose(
              _ -> RemotingSender.awaitDelayStart(gateway, List.of(send.message()), deadline))
          .thenCompose(_ -> gateway.loadMetadataWithTopic(CallHistory.TOPIC))
          .thenCompose(
              _ ->
                  sends
                      .relayMessages(
                          this,
                          convertSend(send),
                          deadline,
                          (message, attempt) -> storeMessage(send, message, attempt),
                          () -> {})
                      .getFirst())
          .thenApply(Optional::of);
    }

    private List<StockMessage> convertSend(StockFrame.Send send) {
      RocketMqMessage message = send.message();
      if (!send.kind().usesGrpc()) {
        return new RemotingSender(
                "", PRODUCER_GROUP, address, send.requestId(), /* isOneWay= */ false)
            .convertMessages(
                gateway,
                new MessageQueue(
                    CallHistory.TOPIC,
                    BrokerNames.formatName(gateway.getGroupId()),
                    send.queueNumber()),
                List.of(message));
      }
      return List.of(
          new GrpcSender(
                  "",
                  send.clientId(),
                  send.kind().language,
                  HostAddress.of(address),
                  SendAge.ATTEMPT_TIMEOUT_MS)
              .convertMessage(
                  CallHistory.TOPIC,
                  message,
                  DueTimes.computeDueTimeMs(message.getProperties(), 0),
                  message.isTransactional()));
    }

    private CompletableFuture<SendResult> storeMessage(
        StockFrame.Send send, StockMessage message, SendDeadline deadline) {
      return (message.isTransactional()
              ? groups.prepareMessage(PRODUCER_GROUP, message.message(), deadline)
              : producer.sendBefore(message.message(), deadline))
          .thenApply(
              stored -> {
                CallHistory.Call call = history.getCall(send.message());
                call.storedIds.add(stored.getMessageId());
                history.traceCall(
                    call,
                    () ->
                        "node %d has stored request %d as %s"
                            .formatted(gateway.getNodeId(), send.requestId(), stored));
                return stored;
              });
    }

    void sendFrame(StockFrame frame) {
      socket.sendMessage(codec.encodeFrame(frame));
    }

    @Override
    public void onClosed(String reason) {
      connections.remove(this);
      if (connections.isEmpty()) {
        groups.leaveGroup(PRODUCER_GROUP);
      }
      probeAnswers.forEach(answer -> answer.complete(false));
      closeListeners.forEach(Runnable::run);
    }

    @Override
    public boolean isOpen() {
      return socket.isOpen();
    }

    @Override
    public void addCloseListener(Runnable listener) {
      if (isOpen()) {
        closeListeners.add(listener);
      } else {
        listener.run();
      }
    }

    @Override
    public CompletableFuture<Boolean> sendProbe() {
      if (!isOpen()) {
        return CompletableFuture.completedFuture(false);
      }
      probeAnswers.add(new CompletableFuture<>());
      sendFrame(new StockFrame.Probe());
      return probeAnswers.getLast();
    }

    @Override
    public long getCancellationCount() {
      return cancelledRequestIds.size();
    }
  }
}
