package io.pomelo.server.leadership;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest.KnownLeader;
import io.pomelo.raft.Replica;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Holds the status requests of clients that look for one group's leader, until the replica has
 * news. They then learn of an election at once, at the cost of about one request a second.
 */
public final class LeaderWatch {
  /** Below the client's timeout of a probe. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** Further requests are answered at once. */
  private static final int MAX_WAITING_COUNT = 50_000;

  private record WaitingRequest(Request request, KnownLeader known, long deadlineNanos) {}

  private final Clock clock;
  private final Supplier<NodeStatus> status;
  private final ArrayDeque<WaitingRequest> requests = new ArrayDeque<>();

  public LeaderWatch(Clock clock, Supplier<NodeStatus> status) {
    this.clock = clock;
    this.status = status;
  }

  /** Keeps {@code request} for a later poll, or returns false if it must be answered now. */
  public boolean tryDelayResponse(Request request, KnownLeader known, Replica<?> replica) {
    return !replica.isLeader()
        && isCurrent(known, replica)
        && requests.size() < MAX_WAITING_COUNT
        && requests.add(
            new WaitingRequest(request, known, clock.getMonotonicNanos() + MAX_WAIT_NANOS));
  }

  public void poll(Replica<?> replica) {
    NodeStatus response = null;
    while (!requests.isEmpty()
        && (clock.getMonotonicNanos() - requests.element().deadlineNanos() >= 0
            || !isCurrent(requests.element().known(), replica))) {
      response = response == null ? status.get() : response;
      requests.remove().request().sendResponse(response);
    }
  }

  private static boolean isCurrent(KnownLeader known, Replica<?> replica) {
    return known.leaderId() == replica.getLog().getLeaderId()
        && known.term() == replica.getStatus().term();
  }
}
