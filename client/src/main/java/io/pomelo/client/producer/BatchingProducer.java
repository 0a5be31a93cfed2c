package io.pomelo.client.producer;

import io.pomelo.client.CancelResult;
import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendResult;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.ResourceRegistry;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.ClientRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** A producer: one {@link SendBuffer}, and one {@link ProducerSession} per group that it uses. */
public sealed class BatchingProducer implements Producer permits BatchingTransactionProducer {
  private final ClusterClient cluster;
  private final ClientRuntime runtime;
  private final String producerGroup;
  private final Duration sendTimeout;
  private final SendBuffer buffer;
  private final TimerCanceller timerCanceller;
  private final Runnable closeListener;
  private final ResourceRegistry.Resource registration = this::closeAsync;
  private final AtomicBoolean closing = new AtomicBoolean();
  private final CompletableFuture<Void> termination;

  /** By group id. Owned by the event loop. */
  private final Map<Integer, ProducerSession> sessions = new HashMap<>();

  /** Set by the first send with a deadline of its own. */
  private volatile boolean leaderChecksDeadlines;

  /** Creates a producer that is closed with {@code cluster} at the latest. */
  public BatchingProducer(ClusterClient cluster, ProducerOptions options) {
    this(cluster, options, "", () -> {});
  }

  BatchingProducer(
      ClusterClient cluster,
      ProducerOptions options,
      String producerGroup,
      Runnable closeListener) {
    this.cluster = cluster;
    this.producerGroup = producerGroup;
    this.closeListener = closeListener;
    runtime = cluster.getRuntime();
    sendTimeout = options.sendTimeout();
    buffer = new SendBuffer(cluster, options, this::notifySession);
    timerCanceller = new TimerCanceller(cluster);
    termination = new ClientFuture<>(runtime);
    cluster.getProducers().addResource(registration);
  }

  @Override
  public final SendResult send(Message message) {
    return runBlocking(() -> sendAsync(message));
  }

  @Override
  public final CompletableFuture<SendResult> sendAsync(Message message) {
    return submitSend(List.of(message), false);
  }

  @Override
  public final CancelResult cancelTimer(String timerHandle) {
    return runBlocking(() -> cancelTimerAsync(timerHandle));
  }

  @Override
  public final CompletableFuture<CancelResult> cancelTimerAsync(String timerHandle) {
    return timerCanceller.cancelTimer(timerHandle);
  }

  @Override
  public final void flush() {
    runBlocking(this::flushAsync);
  }

  @Override
  public final CompletableFuture<Void> flushAsync() {
    if (closing.get()) {
      return termination.copy();
    }
    return cluster
        .<Boolean>submitOperation(callback -> runAfterSends(() -> callback.onResponse(true)))
        .thenAccept(flushed -> {});
  }

  @Override
  public final void close() {
    runBlocking(this::closeAsync);
  }

  @Override
  public final CompletableFuture<Void> closeAsync() {
    if (closing.compareAndSet(false, true)) {
      buffer.close();
      closeListener.run();
      runtime.execute(() -> runAfterSends(this::closeSessions));
    }
    return termination.copy();
  }

  /**
   * Like {@link #sendAsync}, but it also times out at {@code deadline}. The leader checks that
   * deadline too, so the message is never stored behind one that any producer sends after it. Only
   * a node's own clients may call this.
   */
  public final CompletableFuture<SendResult> sendBefore(Message message, SendDeadline deadline) {
    return submitSendBefore(message, false, deadline);
  }

  final PendingSend submitSendBefore(
      Message message, boolean transactional, SendDeadline deadline) {
    leaderChecksDeadlines = true;
    long remainingNanos = deadline.nanos() - runtime.getClock().getMonotonicNanos();
    PendingSend send =
        new PendingSend(
            cluster,
            List.of(message),
            transactional,
            Math.min(sendTimeout.toNanos(), remainingNanos));
    send.setForwardingDeadline(deadline);
    buffer.addSend(send);
    return send;
  }

  final PendingSend submitSend(List<Message> messages, boolean transactional) {
    PendingSend send = new PendingSend(cluster, messages, transactional, sendTimeout.toNanos());
    buffer.addSend(send);
    return send;
  }

  final <T> T runBlocking(Supplier<CompletableFuture<T>> operation) {
    return ClientFuture.runBlocking(runtime, operation);
  }

  private void notifySession(int groupId) {
    getOrAddSession(groupId).sendBatches();
  }

  private void prepareSession(int groupId) {
    if (!termination.isDone()) {
      getOrAddSession(groupId).prepareSession();
    }
  }

  private ProducerSession getOrAddSession(int groupId) {
    return sessions.computeIfAbsent(
        groupId,
        id ->
            new ProducerSession(
                cluster,
                buffer,
                id,
                producerGroup,
                sendTimeout,
                () -> leaderChecksDeadlines,
                this::prepareSession));
  }

  /**
   * Runs {@code task} once the sends that are incomplete now have an outcome. It is a task of its
   * own, so that the application's callbacks of those sends have run before it.
   */
  private void runAfterSends(Runnable task) {
    List<PendingSend> sends = new ArrayList<>();
    sessions.values().forEach(session -> session.collectSends(sends));
    buffer.collectSends(sends);
    var unused =
        ClientFuture.afterAll(runtime, sends.stream().map(PendingSend::getOutcomeReport).toList())
            .thenRun(() -> runtime.execute(task));
  }

  private void closeSessions() {
    sessions.values().forEach(ProducerSession::close);
    cluster.getProducers().removeResource(registration);
    termination.complete(null);
  }
}
