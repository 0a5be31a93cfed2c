package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.consumer.StaleOffsets;
import io.pomelo.rocketmq.session.ClientSession;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, for each connection, the queues in which its client's offset and the committed one
 * disagree.
 */
final class ClientOffsets {
  /** What the client's next pull of a queue has to cause. */
  sealed interface State {}

  /** The group has no offset. The client's first pull chooses one, of at most {@code maxOffset}. */
  record Unstarted(long maxOffset) implements State {}

  /** The client has read {@code offset}. It may be a monitor, so only its use confirms a reset. */
  record Queried(long offset, boolean requiresConfirmation) implements State {}

  /** The leader may refuse the client's commits. It decides at the client's next pull. */
  record Refused(long noticedNanos) implements State {}

  /**
   * This node moves the client, as it does a broadcast consumer or one with an offset of an earlier
   * epoch. The client's commits predate that, and are ignored.
   */
  record Reset(long offset, boolean isAnnounced, long noticedNanos) implements State {
    Reset toAnnounced() {
      return new Reset(offset, true, noticedNanos);
    }
  }

  /**
   * A pull consumer has followed a reset with the request {@code sequence}. It has kept its buffer,
   * so its commits of {@code staleOffsets} may predate the reset.
   *
   * @param isLogged whether the leader has {@code staleOffsets} too
   */
  record Replaying(StaleOffsets staleOffsets, int sequence, boolean isLogged) implements State {}

  static final int MAX_STATES_PER_CONNECTION = 1 << 18;

  private final Map<ClientSession, Map<GroupQueue, State>> statesBySession = new HashMap<>();

  @Nullable State findState(ClientSession session, String group, LocalQueue queue) {
    Map<GroupQueue, State> states = statesBySession.get(session);
    return states == null || states.isEmpty() ? null : states.get(new GroupQueue(group, queue));
  }

  void setState(ClientSession session, String group, LocalQueue queue, State state) {
    Map<GroupQueue, State> states = statesBySession.get(session);
    if (states == null) {
      states = new HashMap<>();
      statesBySession.put(session, states);
      session.getConnection().addCloseListener(() -> statesBySession.remove(session));
    }
    Limits.checkLimit(
        "the connection's count of queues that await a first pull",
        states.size(),
        MAX_STATES_PER_CONNECTION,
        "queues");
    states.put(new GroupQueue(group, queue), state);
  }

  void clearState(ClientSession session, String group, LocalQueue queue) {
    Map<GroupQueue, State> states = statesBySession.get(session);
    if (states != null) {
      states.remove(new GroupQueue(group, queue));
    }
  }
}
