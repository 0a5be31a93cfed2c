package io.pomelo.broker.consumer.subscription;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.PendingStarts;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.GroupRequests;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest.Action;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest.Item;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.ConfirmedTableVersion;
import io.pomelo.protocol.metadata.MetadataChangeResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's requests to the controller. It also measures the lag of the group's clocks. */
final class ControllerClient {
  /** A smaller error of the lag is not corrected, so correct clocks have a lag of exactly 0. */
  static final long CLOCK_TOLERANCE_MS = 250;

  /** It also bounds the error that a slow response adds to the measured lag. */
  static final long QUERY_TIMEOUT_MS = 500;

  private static final long CHANGE_TIMEOUT_MS = 1000;
  private static final long RETRY_DELAY_MS = 100;
  private static final long MAX_CHANGE_BYTES = 1 << 20;

  private final BrokerContext context;
  private final GroupState state;

  /** The result of this replica's last measurement, which may not be replicated yet. */
  private long measuredLagMs = Long.MIN_VALUE;

  ControllerClient(BrokerContext context, GroupState state) {
    this.context = context;
    this.state = state;
  }

  /**
   * Converts a time of the controller's clocks. Where they have drifted, the result is too early.
   */
  long convertTimeMs(long controllerTimeMs) {
    return Math.max(
        0, controllerTimeMs - Math.max(measuredLagMs, state.getStarts().getClockLagMs()));
  }

  /** Passes the table's present version to {@code resultHandler}, or nothing after a failure. */
  void queryVersion(Consumer<OptionalLong> resultHandler) {
    long sentMs = context.log().getMajorityWallTimeMs();
    ClusterMetadata metadata = state.getQueueTable().getMetadata();
    context
        .peers()
        .sendToLeader(
            GroupRequests.CONTROLLER,
            FrameType.CONFIRM_SUBSCRIPTIONS,
            body -> Wire.writeUuid(body, metadata.getClusterId()),
            QUERY_TIMEOUT_MS,
            new NodeRequestSender.Callback() {
              @Override
              public void onResponse(ByteBuf body) {
                ConfirmedTableVersion response = ConfirmedTableVersion.decode(body);
                measureLag(
                    response,
                    sentMs,
                    () -> resultHandler.accept(OptionalLong.of(response.version())));
              }

              @Override
              public void onFailure(ErrorCode errorCode, ErrorResponse error) {
                resultHandler.accept(OptionalLong.empty());
              }
            });
  }

  /** Sends as many of {@code items} as fit in one request. */
  Change sendChange(Action action, List<Item> items) {
    List<Item> batch = new ArrayList<>();
    long sizeBytes = 0;
    for (int index = 0; index < items.size() && sizeBytes < MAX_CHANGE_BYTES; index++) {
      batch.add(items.get(index));
      sizeBytes += batch.getLast().computeSizeBytes();
    }
    ClusterMetadata metadata = state.getQueueTable().getMetadata();
    Change change = new Change(metadata.getVersion());
    context
        .peers()
        .sendToLeader(
            GroupRequests.CONTROLLER,
            FrameType.CHANGE_SUBSCRIPTIONS,
            new ChangeSubscriptionsRequest(
                metadata.getClusterId(), context.groupId(), metadata.getVersion(), action, batch),
            CHANGE_TIMEOUT_MS,
            change);
    return change;
  }

  private void measureLag(ConfirmedTableVersion response, long sentMs, Runnable continuation) {
    long replicatedLagMs = state.getStarts().getClockLagMs();
    if (!context.log().isLeader()
        || sentMs == Long.MIN_VALUE
        || response.timeMs() == Long.MIN_VALUE) {
      continuation.run();
    } else if (isPlausible(replicatedLagMs, response, sentMs)) {
      measuredLagMs = replicatedLagMs;
      continuation.run();
    } else {
      // The majority time is as old as the followers' last responses, so this refreshes it.
      context
          .log()
          .confirmLeadership(
              isConfirmed -> {
                if (isConfirmed && context.log().isLeader()) {
                  correctLag(response, sentMs);
                }
                continuation.run();
              });
    }
  }

  private void correctLag(ConfirmedTableVersion response, long sentMs) {
    PendingStarts starts = state.getStarts();
    if (isPlausible(starts.getClockLagMs(), response, sentMs)) {
      measuredLagMs = starts.getClockLagMs();
      return;
    }
    long lagMs = isPlausible(0, response, sentMs) ? 0 : response.timeMs() - sentMs;
    measuredLagMs = lagMs;
    // Each subscription that was created under the higher lag must be started with it.
    if (lagMs > starts.getClockLagMs()
        || (starts.getCount() == 0
            && state.getReconciler().getRefusedIds().isEmpty()
            && state.getReconciler().getTable().version() >= response.version())) {
      context.proposer().proposeCommand(CommandType.SET_CLOCK_LAG, body -> body.writeLong(lagMs));
    }
  }

  private boolean isPlausible(long lagMs, ConfirmedTableVersion response, long sentMs) {
    long localTimeMs = response.timeMs() - lagMs;
    return localTimeMs >= sentMs - CLOCK_TOLERANCE_MS
        && localTimeMs - CLOCK_TOLERANCE_MS
            <= Math.max(sentMs, context.log().getMajorityWallTimeMs());
  }

  /** One CHANGE_SUBSCRIPTIONS request. */
  final class Change implements NodeRequestSender.Callback {
    private final long baseVersion;
    private long awaitedVersion = Long.MAX_VALUE;
    private long retryAtMs = Long.MAX_VALUE;
    private @Nullable PomeloException refusal;

    private Change(long baseVersion) {
      this.baseVersion = baseVersion;
    }

    /** Returns whether the group has applied the outcome, or the request may be repeated. */
    boolean hasEnded() {
      return state.getMetadataVersion() >= awaitedVersion
          || context.clock().getMonotonicMs() >= retryAtMs;
    }

    /** Returns the controller's LIMIT_EXCEEDED, which a repetition would get too. */
    @Nullable PomeloException getRefusal() {
      return refusal;
    }

    @Override
    public void onResponse(ByteBuf body) {
      long version = MetadataChangeResponse.decode(body).metadataVersion();
      if (version > baseVersion) {
        awaitedVersion = version;
      }
      retryAtMs =
          context.clock().getMonotonicMs()
              + (version > baseVersion ? CHANGE_TIMEOUT_MS : RETRY_DELAY_MS);
    }

    @Override
    public void onFailure(ErrorCode errorCode, ErrorResponse error) {
      if (errorCode == ErrorCode.LIMIT_EXCEEDED) {
        refusal = new PomeloException(errorCode, error.message());
      }
      retryAtMs = context.clock().getMonotonicMs() + RETRY_DELAY_MS;
    }
  }
}
