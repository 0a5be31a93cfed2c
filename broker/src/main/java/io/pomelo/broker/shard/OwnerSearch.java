package io.pomelo.broker.shard;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.move.OwnerResponse;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes an {@link OwnerRequest} to every group, because an id does not tell which one has its
 * record now.
 *
 * <p>A shard can move between two groups' answers. So results that are not final count only after
 * two rounds in which no group's ownership version has changed: between them, the answers were all
 * true at once.
 */
final class OwnerSearch {
  private static final long RETRY_DELAY_MS = 10;

  private final BrokerContext context;
  private final Supplier<Topology> topology;
  private final FrameType type;
  private final OwnerRequest request;
  private final List<ErrorCode> fallbacks;
  private final long deadlineMs;
  private final Consumer<List<ErrorCode>> completion;
  private final @Nullable ErrorCode[] results;
  private int unresolvedCount;
  private @Nullable Round round;
  private long nextRoundMs = Long.MIN_VALUE;
  private Map<Integer, Long> previousVersions = Map.of();

  /**
   * @param fallbacks the results that are not final; a later one overrides an earlier one
   * @param completion receives REPLICA_UNAVAILABLE for each item without a result by the deadline
   */
  OwnerSearch(
      BrokerContext context,
      Supplier<Topology> topology,
      FrameType type,
      OwnerRequest request,
      List<ErrorCode> fallbacks,
      long deadlineMs,
      Consumer<List<ErrorCode>> completion) {
    this.context = context;
    this.topology = topology;
    this.type = type;
    this.request = request;
    this.fallbacks = fallbacks;
    this.deadlineMs = deadlineMs;
    this.completion = completion;
    results = new ErrorCode[request.items().size()];
    unresolvedCount = results.length;
  }

  /** Starts a round if one is due, and returns whether the search has ended. */
  boolean advanceSearch(long nowMs) {
    if (round == null && unresolvedCount > 0) {
      if (nowMs >= deadlineMs) {
        IntStream.range(0, results.length)
            .forEach(index -> setResult(index, ErrorCode.REPLICA_UNAVAILABLE));
      } else if (nowMs >= nextRoundMs) {
        round = new Round();
        round.sendRequests(deadlineMs - nowMs);
      }
    }
    return unresolvedCount == 0;
  }

  private void setResult(int index, ErrorCode result) {
    if (results[index] == null) {
      results[index] = result;
      if (--unresolvedCount == 0) {
        completion.accept(Arrays.stream(results).map(Objects::requireNonNull).toList());
      }
    }
  }

  private final class Round {
    private final Topology knownTopology = topology.get();
    private final int[] indexes =
        IntStream.range(0, results.length).filter(index -> results[index] == null).toArray();
    private final int[] fallbackRanks = new int[indexes.length];
    private final Map<Integer, Long> versions = new HashMap<>();
    private int unansweredCount = knownTopology.groups().size();

    void sendRequests(long timeoutMs) {
      OwnerRequest unresolved =
          new OwnerRequest(
              request.originGroupId(),
              Arrays.stream(indexes).mapToObj(request.items()::get).toList(),
              request.scope());
      for (GroupMetadata group : knownTopology.groups()) {
        context
            .peers()
            .sendToLeader(
                group.groupId(),
                type,
                unresolved,
                timeoutMs,
                new NodeRequestSender.Callback() {
                  @Override
                  public void onResponse(ByteBuf body) {
                    addResponse(group.groupId(), OwnerResponse.decode(body));
                    countAnswer();
                  }

                  @Override
                  public void onFailure(ErrorCode errorCode, ErrorResponse error) {
                    if (errorCode == ErrorCode.UNSUPPORTED_REQUEST) {
                      // A group of release 0.3.0 has taken part in no move.
                      versions.put(group.groupId(), 0L);
                    }
                    countAnswer();
                  }
                });
      }
    }

    private void addResponse(int groupId, OwnerResponse response) {
      for (int i = 0; i < indexes.length; i++) {
        OwnerResponse.Result result = response.results().get(i);
        if (result.isFinal()) {
          setResult(indexes[i], result.errorCode());
        } else {
          fallbackRanks[i] = Math.max(fallbackRanks[i], fallbacks.indexOf(result.errorCode()));
        }
      }
      if (response.ownershipVersion() != OwnerResponse.UNDECIDED
          && response.topologyVersion() <= knownTopology.version()) {
        versions.put(groupId, response.ownershipVersion());
      }
    }

    private void countAnswer() {
      if (--unansweredCount > 0) {
        return;
      }
      round = null;
      if (versions.size() < knownTopology.groups().size()) {
        nextRoundMs = context.clock().getMonotonicMs() + RETRY_DELAY_MS;
      } else if (versions.equals(previousVersions)) {
        for (int i = 0; i < indexes.length; i++) {
          setResult(indexes[i], fallbacks.get(fallbackRanks[i]));
        }
      } else {
        previousVersions = versions;
      }
    }
  }
}
