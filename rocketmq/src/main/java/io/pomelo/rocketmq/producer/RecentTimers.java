package io.pomelo.rocketmq.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.node.TimerSendQuery;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.HostMonitor;
import io.pomelo.rocketmq.message.MessageProperties;
import io.pomelo.rocketmq.message.RocketMqMessage;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Distinguishes a client's retry of a timer from a second send of the same message object. Both
 * have the same content, but only a second send follows an acknowledgement that the client has
 * read.
 */
final class RecentTimers {
  private static final int MAX_SENDS = 1 << 15;
  private static final Duration QUERY_TIMEOUT = Duration.ofMillis(400);

  private record Send(RemotingConnection connection, long arrivalMs) {}

  private final Gateway gateway;

  /** The sends that this node has not failed, from the oldest. */
  private final SequencedMap<Long, Send> sendsByKeyHash = new LinkedHashMap<>();

  private long evictedThroughMs = Long.MIN_VALUE;

  RecentTimers(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Records the send of a timer, whose result is {@code outcome}. Returns the time since its first
   * attempt if it can be a retry, and otherwise 0. The future never fails.
   */
  CompletableFuture<Long> recordSend(
      RemotingConnection connection, RocketMqMessage message, CompletableFuture<?> outcome) {
    UniqueKey key = UniqueKey.tryParse(message);
    if (key == null || key.ageMs() > UniqueKey.MAX_CALL_DURATION_MS) {
      return CompletableFuture.completedFuture(0L);
    }
    long keyHash = Fingerprints.hashFields(message.getProperty(MessageProperties.UNIQUE_KEY));
    Send previous = sendsByKeyHash.get(keyHash);
    CompletableFuture<Boolean> startsCall =
        !key.mayBeRepeated() || (previous != null && previous.connection().equals(connection))
            ? CompletableFuture.completedFuture(true)
            : queryAllNodes(new TimerSendQuery(keyHash, key.ageMs()));
    Send send = new Send(connection, getNowMs());
    sendsByKeyHash.putLast(keyHash, send);
    if (sendsByKeyHash.size() > MAX_SENDS) {
      evictedThroughMs =
          Objects.requireNonNull(sendsByKeyHash.pollFirstEntry()).getValue().arrivalMs();
    }
    var _ =
        outcome.whenComplete(
            (_, failure) -> {
              if (failure != null && previous == null) {
                sendsByKeyHash.remove(keyHash, send);
              }
            });
    return startsCall.thenApply(isNewCall -> isNewCall ? 0 : key.ageMs());
  }

  /** Answers {@code query}. A send that may have been evicted counts as acknowledged. */
  CompletableFuture<Boolean> confirmSend(TimerSendQuery query) {
    Send send = sendsByKeyHash.get(query.uniqueKeyHash());
    return send != null && send.connection().isOpen()
        ? HostMonitor.probeConnection(send.connection())
        : CompletableFuture.completedFuture(
            send == null && getNowMs() - query.ageMs() <= evictedThroughMs);
  }

  private CompletableFuture<Boolean> queryAllNodes(TimerSendQuery query) {
    List<CompletableFuture<Boolean>> answers =
        gateway.getCluster().getMetadataCache().getMetadata().getNodes().stream()
            .map(node -> queryNode(node.nodeId(), query))
            .toList();
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Runnable completion =
        () -> result.complete(answers.stream().anyMatch(answer -> answer.getNow(false)));
    gateway.getRuntime().schedule(QUERY_TIMEOUT, completion);
    var _ = ClientFuture.afterAll(gateway.getRuntime(), answers).thenRun(completion);
    return result;
  }

  /** A node of an earlier release cannot exclude an acknowledgement. */
  private CompletableFuture<Boolean> queryNode(int nodeId, TimerSendQuery query) {
    return (nodeId == gateway.getNodeId()
            ? confirmSend(query)
            : gateway.callNode(
                nodeId,
                new Call<>(FrameType.CONFIRM_TIMER_SEND, query, ByteBuf::readBoolean),
                QUERY_TIMEOUT))
        .exceptionally(
            failure ->
                RequestDispatcher.unwrapFailure(failure) instanceof PomeloException e
                    && e.getErrorCode() == ErrorCode.UNSUPPORTED_REQUEST);
  }

  private long getNowMs() {
    return gateway.getRuntime().getClock().getMonotonicMs();
  }
}
