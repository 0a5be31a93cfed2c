package io.pomelo.broker.shard;

import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.move.OwnerResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Forwards cancellations and decisions whose record may have moved to another group. */
public final class OwnerSearches implements BrokerComponent {
  /** Longer than a freeze. It also bounds the delay for the other items of the client's request. */
  private static final long TIMEOUT_MS = 1500;

  /** Each has one request in flight to each group, and a node's connection holds 256. */
  private static final int MAX_RUNNING_SEARCHES = 64;

  private static final int MAX_WAITING_ITEMS = 16 * OwnerRequest.MAX_ITEMS;

  private final BrokerContext context;
  private final ShardOwnership ownership;
  private final Supplier<ClusterMetadata> metadata;
  private final Supplier<Topology> topology;
  private final ArrayDeque<OwnerSearch> waitingSearches = new ArrayDeque<>();
  private final List<OwnerSearch> runningSearches = new ArrayList<>();
  private int itemCount;

  public OwnerSearches(
      BrokerContext context, ShardOwnership ownership, Supplier<ClusterMetadata> metadata) {
    this.context = context;
    this.ownership = ownership;
    this.metadata = metadata;
    topology = () -> metadata.get().getTopology();
  }

  public ShardOwnership getOwnership() {
    return ownership;
  }

  /** Returns whether the record with this group's id {@code recordId} may have been handed over. */
  public boolean mayHaveMoved(long recordId) {
    return ownership.mayHaveMoved(context.recordIds().toPosition(recordId))
        || mayHaveMovedInLostLog(recordId);
  }

  /**
   * Returns whether the record has no position, because a restore, promotion or failover has lost
   * it, while a move's target may still have it.
   */
  public boolean mayHaveMovedInLostLog(long recordId) {
    return context.recordIds().toPosition(recordId) == RecordIds.NO_POSITION
        && metadata.get().getShards().shards().stream()
            .anyMatch(shard -> shard.formerGroupIds().contains(context.groupId()));
  }

  /**
   * Sends {@code request} to all groups as a frame of {@code type}, and passes one result for each
   * item to {@code completion}: a final one, else the last of {@code fallbacks} that a group has
   * answered, or REPLICA_UNAVAILABLE if the owner may be among the groups that did not answer.
   */
  public void startSearch(
      FrameType type,
      OwnerRequest request,
      List<ErrorCode> fallbacks,
      Consumer<List<ErrorCode>> completion) {
    int count = request.items().size();
    if (count == 0 || itemCount >= MAX_WAITING_ITEMS) {
      completion.accept(Collections.nCopies(count, ErrorCode.REPLICA_UNAVAILABLE));
      return;
    }
    itemCount += count;
    waitingSearches.add(
        new OwnerSearch(
            context,
            topology,
            type,
            request,
            fallbacks,
            context.clock().getMonotonicMs() + TIMEOUT_MS,
            results -> {
              itemCount -= count;
              completion.accept(results);
            }));
    context.requestPoll();
  }

  /**
   * Runs {@code handler} once a majority has confirmed that this replica leads, because a deposed
   * leader could deny having a shard that its successor has imported.
   */
  public void runAsConfirmedLeader(Request request, Runnable handler) {
    context
        .log()
        .confirmLeadership(
            confirmed -> {
              if (confirmed && context.log().isLeader()) {
                request.runOrRefuse(handler);
              } else {
                request.sendError(
                    ErrorCode.NOT_LEADER,
                    context.log().getLeaderId(),
                    "the node lost leadership before a majority confirmed it");
              }
            });
  }

  /** Answers a search, given {@link ShardOwnership#getDecidedVersion} before the lookup. */
  public void sendResults(Request request, long startVersion, List<OwnerResponse.Result> results) {
    request.sendResponse(
        new OwnerResponse(
            startVersion == ownership.getDecidedVersion() ? startVersion : OwnerResponse.UNDECIDED,
            topology.get().version(),
            results));
  }

  @Override
  public void poll() {
    while (!waitingSearches.isEmpty() && runningSearches.size() < MAX_RUNNING_SEARCHES) {
      runningSearches.add(waitingSearches.remove());
    }
    if (!runningSearches.isEmpty()) {
      long nowMs = context.clock().getMonotonicMs();
      runningSearches.removeIf(search -> search.advanceSearch(nowMs));
    }
  }
}
