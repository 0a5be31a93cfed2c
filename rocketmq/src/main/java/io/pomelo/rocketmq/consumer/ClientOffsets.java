package io.pomelo.rocketmq.consumer;

import io.pomelo.protocol.Limits;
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

  /** The group has no offset, so the client chooses one. Its first pull commits that. */
  record Unstarted() implements State {}

  /** An operator has reset the queue. The client's commits predate that, and are ignored. */
  record Reset(long offset, boolean isAnnounced) implements State {}

  static final int MAX_STATES_PER_CONNECTION = 1 << 18;

  private final Map<ClientSession, Map<GroupQueue, State>> statesBySession = new HashMap<>();

  @Nullable State findState(ClientSession session, String group, int queueId) {
    Map<GroupQueue, State> states = statesBySession.get(session);
    return states == null || states.isEmpty() ? null : states.get(new GroupQueue(group, queueId));
  }

  void setState(ClientSession session, String group, int queueId, State state) {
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
    states.put(new GroupQueue(group, queueId), state);
  }

  void clearState(ClientSession session, String group, int queueId) {
    Map<GroupQueue, State> states = statesBySession.get(session);
    if (states != null) {
      states.remove(new GroupQueue(group, queueId));
    }
  }
}
