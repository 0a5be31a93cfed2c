package io.pomelo.broker.producer;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sessions by id, and in order of last activity. Every batch looks up and moves its session,
 * and a LinkedHashMap would add cache misses for a boxed key and a node.
 */
final class SessionIndex {
  private final Long2ObjectHashMap<ProducerSessionState> sessionsById = new Long2ObjectHashMap<>();
  private @Nullable ProducerSessionState oldest;
  private @Nullable ProducerSessionState newest;

  int getSize() {
    return sessionsById.size();
  }

  @Nullable ProducerSessionState findSession(long sessionId) {
    return sessionsById.get(sessionId);
  }

  ProducerSessionState getOldest() {
    return Objects.requireNonNull(oldest);
  }

  /** Returns the sessions, the least recently active first. */
  List<ProducerSessionState> listSessions() {
    List<ProducerSessionState> sessions = new ArrayList<>(getSize());
    for (ProducerSessionState session = oldest; session != null; session = session.newer) {
      sessions.add(session);
    }
    return sessions;
  }

  /**
   * Returns the latest timestamp among the sessions last active before {@code monotonicMs}, or
   * Long.MIN_VALUE.
   */
  long findLatestActivityMs(long monotonicMs) {
    long latestMs = Long.MIN_VALUE;
    for (ProducerSessionState session = oldest;
        session != null && session.getLastActiveMonotonicMs() < monotonicMs;
        session = session.newer) {
      latestMs = Math.max(latestMs, session.getLastActiveMs());
    }
    return latestMs;
  }

  void addSession(ProducerSessionState session) {
    sessionsById.put(session.getId(), session);
    linkAsNewest(session);
  }

  void markActive(ProducerSessionState session) {
    unlinkSession(session);
    linkAsNewest(session);
  }

  @Nullable ProducerSessionState removeSession(long sessionId) {
    ProducerSessionState session = sessionsById.remove(sessionId);
    if (session != null) {
      unlinkSession(session);
    }
    return session;
  }

  private void linkAsNewest(ProducerSessionState session) {
    linkSessions(newest, session);
    linkSessions(session, null);
  }

  private void unlinkSession(ProducerSessionState session) {
    linkSessions(session.older, session.newer);
  }

  private void linkSessions(
      @Nullable ProducerSessionState older, @Nullable ProducerSessionState newer) {
    if (older == null) {
      oldest = newer;
    } else {
      older.newer = newer;
    }
    if (newer == null) {
      newest = older;
    } else {
      newer.older = older;
    }
  }
}
