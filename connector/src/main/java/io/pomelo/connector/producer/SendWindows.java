package io.pomelo.connector.producer;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Limits what one connection has in an adapter's producer, which is a FIFO for each broker group.
 * Its further sends wait here, where they delay no other connection. A window covers one group, so
 * that an outage does not block the connection's sends to the others.
 */
public final class SendWindows {
  // A window is full once its unanswered sends reach both limits.
  private static final long WINDOW_HEAP_BYTES = 2 << 20;
  private static final int WINDOW_SEND_COUNT = 4;

  private static final int UNKNOWN_GROUP_ID = -1;
  private static final Duration EXPIRY_INTERVAL = Duration.ofMillis(100);
  private static final long MIN_OUTAGE_NANOS =
      Duration.ofMillis(SendAge.ATTEMPT_TIMEOUT_MS).toNanos();

  /**
   * One request of a client.
   *
   * @param routingHash selects the queue of {@code topic}, unless it is {@link KeyHash#NO_KEY}
   * @param deadlineNanos from when the send is refused if its window is failing, whatever {@code
   *     isExpired} returns
   * @param isExpired whether too little time is left to start the send
   */
  public record Send(
      Object connection,
      String topic,
      long routingHash,
      long heapBytes,
      long deadlineNanos,
      BooleanSupplier isExpired) {}

  private record WindowKey(Object connection, int groupId) {}

  private record WaitingSend(Send send, CompletableFuture<Boolean> admission) {}

  private static final class Window {
    final ArrayDeque<WaitingSend> waitingSends = new ArrayDeque<>();
    long unansweredBytes;
    int unansweredCount;
    long lastSuccessNanos;
    boolean hasLastSendFailed;

    Window(long nowNanos) {
      lastSuccessNanos = nowNanos;
    }

    boolean isFailing(long nowNanos) {
      return hasLastSendFailed && nowNanos - lastSuccessNanos >= MIN_OUTAGE_NANOS;
    }

    boolean isFull() {
      return unansweredBytes >= WINDOW_HEAP_BYTES && unansweredCount >= WINDOW_SEND_COUNT;
    }
  }

  private final ClientRuntime runtime;
  private final Supplier<ClusterMetadata> metadata;
  private final PeriodicTask expiryTask;
  private final Map<WindowKey, Window> windows = new LinkedHashMap<>();

  public SendWindows(ClientRuntime runtime, Supplier<ClusterMetadata> metadata) {
    this.runtime = runtime;
    this.metadata = metadata;
    expiryTask = new PeriodicTask(runtime, EXPIRY_INTERVAL, this::refuseExpiredSends);
  }

  /**
   * Runs {@code store} once the window of {@code send} has room, or fails with OVERLOADED. The send
   * counts until its result, or until {@code store} runs its argument because the producer is done.
   */
  public <T> CompletableFuture<T> submitSend(
      Send send, Function<Runnable, CompletableFuture<T>> store) {
    WindowKey key = new WindowKey(send.connection(), findGroupId(send));
    Window window = windows.computeIfAbsent(key, _ -> new Window(getNowNanos()));
    if (window.waitingSends.isEmpty() && !window.isFull()) {
      return startSend(key, window, send, store);
    }
    CompletableFuture<Boolean> admission = new CompletableFuture<>();
    window.waitingSends.add(new WaitingSend(send, admission));
    expiryTask.ensureScheduled();
    return admission.thenCompose(_ -> startSend(key, window, send, store));
  }

  private <T> CompletableFuture<T> startSend(
      WindowKey key, Window window, Send send, Function<Runnable, CompletableFuture<T>> store) {
    window.unansweredBytes += send.heapBytes();
    window.unansweredCount++;
    Runnable release =
        new Runnable() {
          private boolean isReleased;

          @Override
          public void run() {
            if (!isReleased) {
              isReleased = true;
              releaseSend(key, window, send);
            }
          }
        };
    CompletableFuture<T> result;
    try {
      result = store.apply(release);
    } catch (RuntimeException e) {
      result = CompletableFuture.failedFuture(e);
    }
    return result.whenComplete(
        (_, failure) -> {
          window.hasLastSendFailed = failure != null;
          if (failure == null) {
            window.lastSuccessNanos = getNowNanos();
          }
          release.run();
        });
  }

  private int findGroupId(Send send) {
    TopicMetadata topic =
        send.routingHash() == KeyHash.NO_KEY ? null : metadata.get().findTopic(send.topic());
    return topic == null ? UNKNOWN_GROUP_ID : topic.routeKey(send.routingHash()).groupId();
  }

  private void releaseSend(WindowKey key, Window window, Send send) {
    window.unansweredBytes -= send.heapBytes();
    window.unansweredCount--;
    if (window.waitingSends.isEmpty()) {
      advanceWindow(key, window);
    } else {
      // Sends that fail at once would otherwise recurse.
      runtime.execute(() -> advanceWindow(key, window));
    }
  }

  private void advanceWindow(WindowKey key, Window window) {
    while (!window.waitingSends.isEmpty()) {
      if (isExpired(window.waitingSends.getFirst().send(), window)) {
        window
            .waitingSends
            .remove()
            .admission()
            .completeExceptionally(
                new PomeloException(
                    ErrorCode.OVERLOADED,
                    "the send could not start in time, behind the earlier ones of its connection"));
      } else if (window.isFull()) {
        return;
      } else {
        window.waitingSends.remove().admission().complete(true);
      }
    }
    if (window.unansweredCount == 0) {
      windows.remove(key, window);
    }
  }

  /** A failing window drains so slowly that its waiting sends would fill the node's buffers. */
  private boolean isExpired(Send send, Window window) {
    long nowNanos = getNowNanos();
    return send.isExpired().getAsBoolean()
        || (window.isFailing(nowNanos) && nowNanos - send.deadlineNanos() >= 0);
  }

  private long getNowNanos() {
    return runtime.getClock().getMonotonicNanos();
  }

  private boolean refuseExpiredSends() {
    new LinkedHashMap<>(windows).forEach(this::advanceWindow);
    return windows.values().stream().anyMatch(window -> !window.waitingSends.isEmpty());
  }
}
