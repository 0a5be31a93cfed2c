package io.pomelo.broker.consumer.subscription;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.PendingStarts.PendingStart;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.StartPolicy;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Finds the offsets of the pending starts, for one term of leadership. */
final class StartResolver {
  /**
   * A group that applies a start at the latest within this time starts at that command. A consumer
   * starts without a group 1.5 s after another one has answered, at the earliest, and the rest of
   * that time covers the error of the clocks.
   */
  private static final long MAX_APPLY_DELAY_MS = 500;

  /** The most by which a converted time can be too late. */
  private static final long MAX_CLOCK_ERROR_MS =
      ControllerClient.CLOCK_TOLERANCE_MS + ControllerClient.QUERY_TIMEOUT_MS;

  private static final int MAX_ACTIVE_STARTS = 64;

  private final BrokerContext context;
  private final GroupState state;
  private final ControllerClient controller;
  private final Set<SubscriptionId> activeIds = new HashSet<>();
  private final Map<PendingStart, StartOffsetSearch> searches = new LinkedHashMap<>();
  private final Map<SubscriptionId, Long> proposedPositions = new LinkedHashMap<>();

  StartResolver(BrokerContext context, GroupState state, ControllerClient controller) {
    this.context = context;
    this.state = state;
    this.controller = controller;
  }

  void poll() {
    if (activeIds.isEmpty() && state.getStarts().getCount() == 0) {
      return;
    }
    // A start stays pending if a split or a move has added a queue during its search.
    proposedPositions
        .entrySet()
        .removeIf(
            entry ->
                context.dispatcher().getCommandPosition() >= entry.getValue()
                    && activeIds.remove(entry.getKey()));
    List<PendingStart> added =
        state.getStarts().listStarts(MAX_ACTIVE_STARTS).stream()
            .filter(start -> activeIds.add(start.id()))
            .toList();
    if (!added.isEmpty()) {
      // The clocks may have changed while the group had no contact with the controller.
      controller.queryVersion(_ -> added.forEach(this::beginSearch));
    }
    for (var entry : List.copyOf(searches.entrySet())) {
      if (entry.getValue().advanceSearch()) {
        proposeStart(entry.getKey(), entry.getValue());
      }
    }
  }

  private void beginSearch(PendingStart start) {
    if (!start.equals(state.getStarts().findStart(start.id()))) {
      activeIds.remove(start.id());
      return;
    }
    SubscriptionMetadata metadata = state.getReconciler().findMetadata(start.id());
    // Only a restore can remove the metadata of a pending start.
    long startMs = metadata == null ? 0 : controller.convertTimeMs(metadata.startMs());
    StartOffsetSearch search =
        new StartOffsetSearch(context, state.getQueueTable(), start.id().topicId());
    if (startMs > 0 && Objects.requireNonNull(metadata).start() == StartPolicy.AT_TIME) {
      search.searchTime(Math.max(0, startMs - MAX_CLOCK_ERROR_MS), start.position());
    } else if (start.timestampMs() - startMs <= MAX_APPLY_DELAY_MS) {
      search.searchPosition(startMs, start.position());
    } else {
      search.searchTime(startMs, start.position());
    }
    searches.put(start, search);
    context.requestPoll();
  }

  private void proposeStart(PendingStart start, StartOffsetSearch search) {
    searches.remove(start);
    proposedPositions.put(
        start.id(),
        context
            .proposer()
            .proposeCommand(
                CommandType.START_SUBSCRIPTION,
                body -> {
                  start.encode(body);
                  Wire.writeList(body, search.getOffsets());
                }));
  }
}
