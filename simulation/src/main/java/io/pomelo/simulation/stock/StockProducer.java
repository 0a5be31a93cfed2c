package io.pomelo.simulation.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.TransactionState;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.connector.message.Envelope;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.SendOutcome;
import io.pomelo.connector.producer.SendRelay;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A model of one stock producer and its application, whose calls overlap. */
final class StockProducer {
  private static final int MAX_ATTEMPTS = 3;
  private static final long TIMEOUT_MS = 3000;
  private static final long MIN_TASK_INTERVAL_NANOS = 5 * Kernel.MILLISECOND;
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  private final Kernel kernel;
  private final SeededRandom random;
  private final SimulatedCluster cluster;
  private final ClientRuntime runtime;
  private final StockFrame.Codec codec;
  private final CallHistory history;
  private final ClientKind kind;
  private final StockSettings settings;
  private final MessageSource messages;
  private final String clientId;
  private final BooleanSupplier isSending;

  /**
   * The Remoting setting {@code sendMsgMaxTimeoutPerRequest}, or a gRPC client's request timeout.
   */
  private final long attemptTimeoutMs;

  private final Map<Machine, StockChannel> channels = new HashMap<>();
  private int lastRequestId;
  private int incompleteCallCount;

  StockProducer(
      SimulatedClient process,
      SimulatedCluster cluster,
      StockFrame.Codec codec,
      CallHistory history,
      ClientKind kind,
      StockSettings settings,
      BooleanSupplier isSending) {
    this.cluster = cluster;
    this.codec = codec;
    this.history = history;
    this.kind = kind;
    this.settings = settings;
    this.isSending = isSending;
    kernel = process.getProcess().getKernel();
    random = kernel.getRandom();
    runtime = process.getRuntime();
    messages = new MessageSource(random, process.getClock(), kind);
    clientId = "client-" + random.nextLong();
    attemptTimeoutMs =
        kind == ClientKind.REMOTING_ASYNC || random.nextBoolean()
            ? TIMEOUT_MS
            : random.nextLong(300, 1500);
    lastRequestId = random.nextBoolean() ? 0 : Integer.MAX_VALUE - 100;
  }

  void start() {
    runtime.execute(this::sendHeartbeats);
    runtime.execute(this::startCalls);
  }

  boolean hasIncompleteCalls() {
    return incompleteCallCount > 0;
  }

  /** A node gets the checks of its broker group only for connected clients. */
  private void sendHeartbeats() {
    cluster
        .listMachinesInService()
        .forEach(node -> getChannel(node).sendFrame(new StockFrame.Heartbeat()));
    runtime.schedule(HEARTBEAT_INTERVAL, this::sendHeartbeats);
  }

  /** A pause of the process skips the calls that were due in it. */
  private void startCalls() {
    if (isSending.getAsBoolean()) {
      long intervalNanos = 0;
      while (intervalNanos < MIN_TASK_INTERVAL_NANOS) {
        new SendCall(messages.drawMessage()).sendAttempt();
        intervalNanos += random.nextLong(2 * settings.meanCallIntervalNanos());
      }
      runtime.schedule(Duration.ofNanos(intervalNanos), this::startCalls);
    }
  }

  private StockChannel getChannel(Machine node) {
    return channels.compute(
        node,
        (_, channel) ->
            channel != null && channel.isOpen()
                ? channel
                : new StockChannel(runtime, codec, node, this::answerCheck));
  }

  private StockChannel chooseChannel() {
    return getChannel(random.chooseElement(cluster.listMachinesInService()));
  }

  /**
   * The application knows only its calls, so it gives all half messages of one call the same
   * answer.
   */
  private void answerCheck(StockChannel channel, StockFrame.Check check) {
    kernel.getTrace().countEvent(StockEvent.CHECK_ANSWERED);
    channel.sendFrame(
        new StockFrame.Decision(
            check.transactionId(), history.getCall(check.message()).transactionState));
  }

  private Duration drawDelay(long maxMs) {
    return Duration.ofNanos(
        random.nextLogUniform(100 * Kernel.MICROSECOND, maxMs * Kernel.MILLISECOND));
  }

  private void injectConnectionFault(StockChannel channel) {
    if (random.nextBoolean(0.3)) {
      channel.stallWrites(drawDelay(6000));
    }
    if (random.nextBoolean(0.8)) {
      runtime.schedule(drawDelay(50), () -> channel.closeChannel(drawDelay(3000)));
    }
  }

  private void recallTimer(CallHistory.Call call, String handle) {
    call.isRecallStarted = true;
    int requestId = ++lastRequestId;
    var _ =
        chooseChannel()
            .sendRequest(requestId, new StockFrame.Recall(requestId, handle))
            .thenAccept(
                response -> {
                  if (response.isPresent() && response.get().failure() == null) {
                    history.recordRecall(call);
                    return;
                  }
                  kernel.getTrace().countEvent(StockEvent.RECALL_FAILED);
                  if (random.nextBoolean() && isSending.getAsBoolean()) {
                    runtime.schedule(drawDelay(1000), () -> recallTimer(call, handle));
                  }
                });
  }

  private final class SendCall {
    private final MessageSource.MessageObject message;
    private final CallHistory.Call call;
    private final long startMs = runtime.getClock().getMonotonicMs();
    private long bornAtMs = runtime.getClock().getWallTimeMs();
    private int attemptCount;

    SendCall(MessageSource.MessageObject message) {
      this.message = message;
      call = history.beginCall(message.isTransactional());
      incompleteCallCount++;
    }

    /** The attempts of a Remoting call share one timeout. */
    private long getRemainingMs() {
      return kind.usesGrpc()
          ? attemptTimeoutMs
          : TIMEOUT_MS - (runtime.getClock().getMonotonicMs() - startMs);
    }

    void sendAttempt() {
      if (attemptCount++ > 0) {
        kernel.getTrace().countEvent(StockEvent.SEND_REPEATED);
        bornAtMs = kind.renewsBornTime() ? runtime.getClock().getWallTimeMs() : bornAtMs;
      }
      StockChannel channel = chooseChannel();
      if (random.nextBoolean(settings.connectionFaultShare())) {
        injectConnectionFault(channel);
      }
      int requestId = ++lastRequestId;
      RocketMqMessage content =
          new RocketMqMessage(
              new Envelope(bornAtMs, HostAddress.UNKNOWN, 0, call.number),
              new LinkedHashMap<>(message.properties()),
              message.body().getBytes(UTF_8));
      history.traceCall(
          call, () -> "%s sends request %d with %s".formatted(kind, requestId, message));
      CompletableFuture<Optional<StockFrame.Response>> response =
          channel.sendRequest(
              requestId,
              new StockFrame.Send(requestId, kind, clientId, random.nextInt(2), content));
      runtime.schedule(
          Duration.ofMillis(Math.min(attemptTimeoutMs, getRemainingMs())),
          () -> {
            if (!response.isDone()) {
              abandonAttempt(channel, requestId);
              response.complete(Optional.empty());
            }
          });
      var _ =
          response.thenAccept(result -> runtime.execute(() -> handleResponse(result.orElse(null))));
    }

    private void abandonAttempt(StockChannel channel, int requestId) {
      if (kind.usesGrpc()) {
        channel.sendFrame(new StockFrame.Cancellation(requestId));
      } else if (kind == ClientKind.REMOTING_SYNC) {
        channel.closeChannel(Duration.ZERO);
      }
    }

    /** {@code response} is null after a timeout or the connection's end. */
    private void handleResponse(StockFrame.@Nullable Response response) {
      // An acknowledgement's string has an identity hash, which differs between runs.
      history.traceCall(
          call,
          () ->
              "gets "
                  + (response == null || response.acknowledgement() == null
                      ? response
                      : "id " + response.acknowledgement().id()));
      if (response != null && response.acknowledgement() != null) {
        incompleteCallCount--;
        handleAcknowledgement(response.acknowledgement());
        return;
      }
      SendOutcome outcome =
          response == null
              ? null
              : SendOutcome.classifyFailure(Objects.requireNonNull(response.failure()));
      if (outcome == SendOutcome.ATTEMPT_REFUSED) {
        kernel.getTrace().countEvent(StockEvent.ATTEMPT_REFUSED);
      }
      boolean isRetryable =
          outcome == null
              || kind.usesGrpc()
              || (kind == ClientKind.REMOTING_SYNC && outcome == SendOutcome.ATTEMPT_REFUSED);
      if (isRetryable && attemptCount < MAX_ATTEMPTS && getRemainingMs() > 0) {
        sendAttempt();
        return;
      }
      incompleteCallCount--;
      call.transactionState = TransactionState.ROLLED_BACK;
      if (outcome == SendOutcome.REFUSED) {
        history.recordRefusal(call);
      }
    }

    private void handleAcknowledgement(SendRelay.Acknowledgement acknowledgement) {
      history.recordAcknowledgement(call, acknowledgement.id());
      String handle = acknowledgement.recallHandle();
      if (call.isTransactional || handle != null) {
        kernel.getTrace().countEvent(StockEvent.TRACKED_SEND_ACKNOWLEDGED);
      }
      if (call.isTransactional) {
        call.transactionState =
            random.nextBoolean(0.7) ? TransactionState.COMMITTED : TransactionState.ROLLED_BACK;
        // A decision that is lost leaves the transaction to a check.
        if (random.nextBoolean(0.9)) {
          chooseChannel()
              .sendFrame(new StockFrame.Decision(acknowledgement.id(), call.transactionState));
        }
      } else if (handle != null && random.nextBoolean(attemptCount > 1 ? 0.9 : 0.4)) {
        runtime.schedule(drawDelay(3000), () -> recallTimer(call, handle));
      }
    }
  }
}
