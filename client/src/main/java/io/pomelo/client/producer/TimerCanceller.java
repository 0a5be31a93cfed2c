package io.pomelo.client.producer;

import io.pomelo.client.CancelResult;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.RequestBatcher;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.protocol.timer.CancelTimersRequest.Timer;
import io.pomelo.protocol.timer.CancelTimersResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Cancels delayed messages, in batches. Thread-safe. */
public final class TimerCanceller {
  private final RequestBatcher<Timer, ErrorCode> batcher;

  TimerCanceller(ClusterClient cluster) {
    this(cluster, NamePatterns.ALL);
  }

  /** Lets a node cancel on behalf of a client that is restricted to {@code topics}. */
  public TimerCanceller(ClusterClient cluster, NamePatterns topics) {
    batcher =
        new RequestBatcher<>(
            cluster,
            CancelTimersRequest.MAX_TIMERS,
            timers -> createCall(FrameType.CANCEL_TIMERS, new CancelTimersRequest(timers, topics)),
            (originGroupId, timers) ->
                createCall(
                    FrameType.CANCEL_MOVED_TIMERS,
                    new OwnerRequest(
                        originGroupId,
                        timers.stream()
                            .map(
                                timer ->
                                    new OwnerRequest.Item(timer.position(), timer.deliverAtMs()))
                            .toList(),
                        topics)));
  }

  public CompletableFuture<CancelResult> cancelTimer(String timerHandle) {
    StoredMessage message = StoredMessage.tryParseTimerHandle(timerHandle);
    if (message == null) {
      return CompletableFuture.failedFuture(
          new PomeloException(
              ErrorCode.INVALID_ARGUMENT,
              "timer handle '"
                  + timerHandle
                  + "' must have the form CLUSTER-GROUP-POSITION-DUE_TIME-CHECKSUM, "
                  + "exactly as its send returned it"));
    }
    return batcher
        .submitItem(message.id(), new Timer(message.id().position(), message.deliverAtMs()))
        .thenApply(result -> toCancelResult(timerHandle, result));
  }

  private static Call<List<ErrorCode>> createCall(FrameType type, Encodable request) {
    return new Call<>(type, request, body -> CancelTimersResponse.decode(body).results());
  }

  private static CancelResult toCancelResult(String timerHandle, ErrorCode result) {
    if (result == CancelTimersResponse.UNVERIFIED) {
      throw new RequestException(
          result,
          "the cancellation of timer "
              + timerHandle
              + " is stored, but the broker could not verify that this timer exists; the call may be repeated",
          /* outcomeUnknown= */ true);
    }
    return switch (result) {
      case NONE -> CancelResult.CANCELLED;
      case TIMER_ALREADY_FIRED -> CancelResult.ALREADY_FIRED;
      case PERMISSION_DENIED ->
          throw new PomeloException(
              result,
              "the credential lacks the produce permission on the topic of timer " + timerHandle);
      default ->
          throw new PomeloException(
              result,
              "timer " + timerHandle + " does not exist, or its outcome is no longer remembered");
    };
  }
}
