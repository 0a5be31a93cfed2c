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
  private final Long2ObjectHashMap<ProducerSession> sessionsById = new Long2ObjectHashMap<>();
  private @Nullable ProducerSession oldest;
  private @Nullable ProducerSession newest;

  int getSize() {
    return sessionsById.size();
  }

  @Nullable ProducerSession findSession(long sessionId) {
    return sessionsById.get(sessionId);
  }

  ProducerSession getOldest() {
    return Objects.requireNonNull(oldest);
  }

  /** Returns the sessions, the least recently active first. */
  List<ProducerSession> listSessions() {
    List<ProducerSession> sessions = new ArrayList<>(getSize());
    for (ProducerSession session = oldest; session != null; session = session.newer) {
      sessions.add(session);
    }
    return sessions;
  }

  void addSession(ProducerSession session) {
    sessionsById.put(session.getId(), session);
    linkAsNewest(session);
  }

  void markActive(ProducerSession session) {
    unlinkSession(session);
    linkAsNewest(session);
  }

  @Nullable ProducerSession removeSession(long sessionId) {
    ProducerSession session = sessionsById.remove(sessionId);
    if (session != null) {
      unlinkSession(session);
    }
    return session;
  }

  private void linkAsNewest(ProducerSession session) {
    linkSessions(newest, session);
    linkSessions(session, null);
  }

  private void unlinkSession(ProducerSession session) {
    linkSessions(session.older, session.newer);
  }

  private void linkSessions(@Nullable ProducerSession older, @Nullable ProducerSession newer) {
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
