package io.pomelo.rocketmq.producer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.PauseDetector;
import io.pomelo.connector.producer.RemotingSender;
import io.pomelo.connector.producer.SendAge;
import io.pomelo.connector.producer.SendOutcome;
import io.pomelo.connector.producer.SendWindows;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.protocol.ByteBudget;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Decides when a send is decoded. A compressed body or a batch can take a thousand times the memory
 * of its frame, so those wait in their wire form until the decoded sends fit a budget. The
 * connection that has used the fewest bytes goes first, and each connection's sends keep their
 * order. A send whose client may give up before it is stored is refused.
 */
final class SendScheduler {
  /** Other connections are read between two slices. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long ATTEMPT_TIMEOUT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(SendAge.ATTEMPT_TIMEOUT_MS);

  private static final long MAX_RETRYABLE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(SendAge.MAX_AGE_MS);
  private static final Duration EXPIRY_INTERVAL = Duration.ofMillis(100);

  /**
   * Stores a decoded send, unless that takes until {@code deadline}, when its client may give up.
   * It runs {@code windowRelease} if the response waits for more than the shared producer.
   */
  @FunctionalInterface
  interface Handler {
    CompletableFuture<RemotingResponse> storeSend(
        RemotingRequest request, SendRequest send, SendDeadline deadline, Runnable windowRelease);
  }

  private record WaitingSend(
      RemotingRequest request, long bornNanos, CompletableFuture<RemotingResponse> response) {}

  private static final class Sender {
    final SendAge age;
    final ArrayDeque<WaitingSend> waitingSends = new ArrayDeque<>();

    /** The virtual time of start-time fair queuing. It is constant while the sender is queued. */
    long servedBytes;

    Sender(SendAge age) {
      this.age = age;
    }
  }

  private final ClientRuntime runtime;
  private final Clock groupClock;
  private final PauseDetector pauses;
  private final ByteBudget decodedBytes;
  private final SendWindows windows;
  private final Handler handler;
  private final PeriodicTask expiryTask;
  private final Map<RemotingConnection, Sender> senders = new HashMap<>();

  /** Exactly the senders that have waiting sends. */
  private final PriorityQueue<Sender> waitingSenders =
      new PriorityQueue<>(Comparator.comparingLong(sender -> sender.servedBytes));

  private long minServedBytes;
  private boolean isSliceScheduled;
  private boolean isStopping;

  SendScheduler(
      ClientRuntime runtime,
      Clock groupClock,
      PauseDetector pauses,
      SendWindows windows,
      long budgetBytes,
      Handler handler) {
    this.runtime = runtime;
    this.groupClock = groupClock;
    this.pauses = pauses;
    this.windows = windows;
    this.handler = handler;
    decodedBytes = new ByteBudget(budgetBytes);
    expiryTask = new PeriodicTask(runtime, EXPIRY_INTERVAL, this::refuseExpiredSends);
  }

  boolean hasSenders() {
    return !senders.isEmpty();
  }

  void refuseFurtherSends() {
    isStopping = true;
  }

  CompletableFuture<RemotingResponse> submitSend(RemotingRequest request) {
    Sender sender = getSender(request.getConnection());
    long arrivalNanos = getNowNanos();
    long ageMs = sender.age.measureAgeMs(SendRequest.readBornTimeMs(request));
    long bornNanos = arrivalNanos - TimeUnit.MILLISECONDS.toNanos(ageMs);
    try {
      return admitSend(sender, request, ageMs, bornNanos)
          .exceptionally(failure -> convertFailure(request, bornNanos, failure));
    } catch (RuntimeException e) {
      return CompletableFuture.completedFuture(convertFailure(request, bornNanos, e));
    }
  }

  /**
   * The client's retry of a send without a key has no order to keep, and may find a healthy group.
   */
  private RemotingResponse convertFailure(
      RemotingRequest request, long bornNanos, Throwable failure) {
    RemotingResponse response = RequestDispatcher.convertFailure(failure);
    if (SendOutcome.classifyFailure(failure) != SendOutcome.ATTEMPT_REFUSED) {
      return response;
    }
    boolean isRetryable =
        getNowNanos() - bornNanos <= MAX_RETRYABLE_AGE_NANOS
            || !SendRequest.mayHaveOrderKey(request);
    return RemotingResponse.ofError(
        isRetryable ? ResponseCode.SYSTEM_ERROR : ResponseCode.OUTCOME_UNKNOWN,
        SendOutcome.EARLIER_ATTEMPT_WARNING + response.remark());
  }

  private CompletableFuture<RemotingResponse> admitSend(
      Sender sender, RemotingRequest request, long ageMs, long bornNanos) {
    if (isStopping) {
      throw new RefusalException(RefusalException.Reason.UNAVAILABLE, "the node is stopping");
    }
    if (ageMs > SendAge.MAX_AGE_MS && !request.getHeader().isOneWay()) {
      throw newRefusal("it arrived " + ageMs + " ms after its born time");
    }
    boolean wasIdle = sender.waitingSends.isEmpty();
    if (wasIdle && !SendRequest.expandsWhenDecoded(request)) {
      return storeWithinWindow(request, SendRequest.decode(request), bornNanos);
    }
    WaitingSend send = new WaitingSend(request, bornNanos, new CompletableFuture<>());
    sender.waitingSends.add(send);
    if (wasIdle) {
      enqueueSender(sender);
    }
    scheduleSlice();
    expiryTask.ensureScheduled();
    return send.response();
  }

  private void enqueueSender(Sender sender) {
    sender.servedBytes = Math.max(sender.servedBytes, minServedBytes);
    waitingSenders.add(sender);
  }

  private CompletableFuture<RemotingResponse> storeWithinWindow(
      RemotingRequest request, SendRequest send, long bornNanos) {
    return windows.submitSend(
        new SendWindows.Send(
            request.getConnection(),
            send.topic(),
            computeRoutingHash(send),
            send.estimateHeapBytes(),
            bornNanos + ATTEMPT_TIMEOUT_NANOS,
            () -> isExpired(request, bornNanos)),
        release -> handler.storeSend(request, send, computeDeadline(request, bornNanos), release));
  }

  /** Returns NO_KEY for a send to the queue that its client has selected. */
  private static long computeRoutingHash(SendRequest send) {
    RocketMqMessage message = send.messages().getFirst();
    String orderKey = message.getProperty(MessageProperties.SHARDING_KEY);
    UUID callId = orderKey.isEmpty() ? RemotingSender.findCallId(send.topic(), message) : null;
    return callId == null
        ? KeyHash.hashKey(orderKey.getBytes(UTF_8))
        : callId.getLeastSignificantBits();
  }

  /**
   * Runs {@code store} for a message of {@code byteCount} bytes that the node has read, or refuses
   * it.
   */
  <T> CompletableFuture<T> storeWithinBudget(long byteCount, Supplier<CompletableFuture<T>> store) {
    if (decodedBytes.isExceeded()) {
      throw new RefusalException(
          RefusalException.Reason.UNAVAILABLE,
          "the node has no buffer space for a message of " + byteCount + " bytes");
    }
    return chargeUntilComplete(byteCount, store.get());
  }

  private <T> CompletableFuture<T> chargeUntilComplete(
      long byteCount, CompletableFuture<T> result) {
    decodedBytes.addBytes(byteCount);
    return result.whenComplete(
        (_, _) -> {
          decodedBytes.addBytes(-byteCount);
          scheduleSlice();
        });
  }

  private Sender getSender(RemotingConnection connection) {
    Sender sender = senders.get(connection);
    if (sender == null) {
      sender = new Sender(new SendAge(groupClock, pauses));
      senders.put(connection, sender);
      connection.addCloseListener(() -> senders.remove(connection));
    }
    return sender;
  }

  private boolean canStartSend() {
    return !waitingSenders.isEmpty() && !decodedBytes.isExceeded();
  }

  private void scheduleSlice() {
    if (!isSliceScheduled && canStartSend()) {
      isSliceScheduled = true;
      runtime.schedule(Duration.ZERO, this::runSlice);
    }
  }

  private void runSlice() {
    long startNanos = getNowNanos();
    while (canStartSend() && getNowNanos() - startNanos < SLICE_NANOS) {
      Sender sender = waitingSenders.remove();
      minServedBytes = sender.servedBytes;
      WaitingSend send = sender.waitingSends.remove();
      if (!refuseIfExpired(send)) {
        sender.servedBytes += startSend(send);
      }
      if (!sender.waitingSends.isEmpty()) {
        enqueueSender(sender);
      }
    }
    isSliceScheduled = false;
    scheduleSlice();
  }

  /** Returns the bytes that count against the sender's share. */
  private long startSend(WaitingSend waiting) {
    CompletableFuture<RemotingResponse> response = waiting.response();
    try {
      SendRequest send = SendRequest.decode(waiting.request());
      var _ =
          chargeUntilComplete(
                  send.estimateHeapBytes(),
                  storeWithinWindow(waiting.request(), send, waiting.bornNanos()))
              .whenComplete(
                  (result, failure) -> {
                    if (failure == null) {
                      response.complete(result);
                    } else {
                      response.completeExceptionally(failure);
                    }
                  });
      return send.estimateHeapBytes();
    } catch (RuntimeException e) {
      response.completeExceptionally(e);
      // A body may have been decompressed up to the limit.
      return Limits.MAX_BODY_BYTES;
    }
  }

  private boolean refuseExpiredSends() {
    waitingSenders.removeIf(
        sender -> {
          while (!sender.waitingSends.isEmpty()
              && refuseIfExpired(sender.waitingSends.getFirst())) {
            sender.waitingSends.remove();
          }
          return sender.waitingSends.isEmpty();
        });
    return !waitingSenders.isEmpty();
  }

  /**
   * A one-way send expires only in a failing window, because its client would not learn of that.
   */
  private boolean isExpired(RemotingRequest request, long bornNanos) {
    return !request.getHeader().isOneWay()
        && (getNowNanos() - bornNanos > MAX_AGE_NANOS || !request.getConnection().isOpen());
  }

  private boolean refuseIfExpired(WaitingSend send) {
    return isExpired(send.request(), send.bornNanos())
        && send.response()
            .completeExceptionally(
                newRefusal(
                    decodedBytes.isExceeded()
                        ? "the node had no buffer space to decode it"
                        : "the node was busy with other requests"));
  }

  private SendDeadline computeDeadline(RemotingRequest request, long bornNanos) {
    if (request.getHeader().isOneWay()) {
      return new SendDeadline(getNowNanos() + ATTEMPT_TIMEOUT_NANOS, () -> false);
    }
    // A request does not state its timeout, but a client closes the connection when that ends.
    RemotingConnection connection = request.getConnection();
    return new SendDeadline(bornNanos + ATTEMPT_TIMEOUT_NANOS, () -> !connection.isOpen());
  }

  private static RefusalException newRefusal(String reason) {
    return new RefusalException(
        RefusalException.Reason.UNAVAILABLE,
        "the send could not start within " + SendAge.MAX_AGE_MS + " ms: " + reason);
  }

  private long getNowNanos() {
    return runtime.getClock().getMonotonicNanos();
  }
}
