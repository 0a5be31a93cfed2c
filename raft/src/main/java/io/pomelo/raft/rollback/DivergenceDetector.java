package io.pomelo.raft.rollback;

import io.netty.buffer.ByteBuf;
import io.pomelo.raft.message.AppendRequest;
import io.pomelo.raft.message.AppendResponse;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.replication.Leader;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogPoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the two assumptions of replication that an unnoticed rollback breaks: that a term and an
 * index identify an entry, and that a leader has every committed entry. Either log may then hold
 * acknowledged messages, so a follower keeps its own and ignores that leader until an operator
 * discards one of them.
 */
public final class DivergenceDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(DivergenceDetector.class);

  /** A peer counts as diverged for this long after the last message that showed it. */
  private static final long DIVERGENCE_LIFETIME_MS = 3000;

  private record Divergence(String description, long deadlineMs) {}

  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final WitnessedCommits witnessedCommits;
  private final LogComparison logComparison;
  private final Map<Integer, PointLookup> lookupsByPeerId = new HashMap<>();
  private final Map<Integer, Divergence> divergencesByPeerId = new TreeMap<>();

  public DivergenceDetector(
      ReplicaContext context,
      CommitLog log,
      PersistentState persistentState,
      GroupView group,
      WitnessedCommits witnessedCommits,
      LogComparison logComparison) {
    this.context = context;
    this.log = log;
    this.persistentState = persistentState;
    this.group = group;
    this.witnessedCommits = witnessedCommits;
    this.logComparison = logComparison;
  }

  /**
   * Returns whether to handle {@code request}. The leader repeats one that arrives during a read.
   */
  public boolean checkRequest(int leaderId, AppendRequest request) {
    int knownLeaderId = group.getLeaderId();
    if (knownLeaderId != GroupView.NO_NODE && knownLeaderId != leaderId) {
      recordDivergence(
          leaderId,
          "nodes "
              + knownLeaderId
              + " and "
              + leaderId
              + " both lead term "
              + persistentState.getTerm());
      return false;
    }
    LogPoint shared = request.previous();
    if (shared.equals(log.getLast())) {
      return true;
    }
    if (shared.index() >= log.getStart().index() && !containsEntry(shared)) {
      return checkUncommitted(leaderId, shared.endPosition() - 1)
          && (shared.endPosition() > request.startPosition() || checkRestart(leaderId, shared));
    }
    ByteBuf entries = request.entries();
    boolean hasNewEntry = false;
    for (int offset = entries.readerIndex();
        offset < entries.writerIndex()
            && LogEntry.isIntact(entries, offset)
            && LogEntry.isSuccessor(entries, offset, shared);
        offset += LogEntry.getSize(entries, offset)) {
      LogPoint point = LogEntry.getPoint(entries, offset);
      if (point.index() >= log.getStart().index() && !containsEntry(point)) {
        hasNewEntry = true;
        break;
      }
      shared = point;
    }
    // Checksums are chained, so the last shared entry vouches for all earlier ones.
    if (containsEntry(shared) && !shared.equals(findLocalPoint(leaderId, shared))) {
      return false;
    }
    return !hasNewEntry || checkUncommitted(leaderId, shared.endPosition());
  }

  /**
   * Passes {@code response} to {@code leader} with a conflict hint from the local log. The leader
   * probes with that hint, so the follower's own would match even if the logs differ. If the hint
   * needs a read, {@code retry} runs after it instead.
   */
  public void forwardResponse(
      Leader leader, MessageHeader sender, AppendResponse response, Runnable retry) {
    LogPoint hint = response.conflictHint();
    LogPoint local =
        hint != null && containsEntry(hint) ? findLocalPoint(sender.nodeId(), hint) : hint;
    if (hint == null) {
      leader.handleResponse(sender, response);
    } else if (local != null) {
      leader.handleResponse(sender, response.withConflictHint(local));
    } else {
      Objects.requireNonNull(lookupsByPeerId.get(sender.nodeId())).setCompletion(retry);
    }
  }

  public boolean isDiverged(int peerId) {
    Divergence divergence = divergencesByPeerId.get(peerId);
    return divergence != null && context.getTimeMs() < divergence.deadlineMs();
  }

  public List<String> describeDivergences() {
    return divergencesByPeerId.entrySet().stream()
        .filter(entry -> isDiverged(entry.getKey()))
        .map(entry -> entry.getValue().description())
        .toList();
  }

  private boolean containsEntry(LogPoint point) {
    return log.getTerm(point.index()) == point.term();
  }

  /** Returns null while the point is being read. */
  private @Nullable LogPoint findLocalPoint(int peerId, LogPoint peerPoint) {
    PointLookup lookup = lookupsByPeerId.get(peerId);
    if (lookup == null
        || (lookup.getResult() != null && !lookup.getPeerPoint().equals(peerPoint))) {
      lookup = new PointLookup(log, peerPoint);
      lookupsByPeerId.put(peerId, lookup);
    }
    LogPoint local = lookup.getResult();
    if (local != null && !local.equals(peerPoint)) {
      recordDivergence(
          peerId,
          "their entries up to index "
              + peerPoint.index()
              + " differ within term "
              + peerPoint.term());
    }
    return local;
  }

  /** Returns whether the local log may be replaced from {@code position} on. */
  private boolean checkUncommitted(int leaderId, long position) {
    long committedPosition = witnessedCommits.getCommittedPosition();
    if (position < committedPosition) {
      recordDivergence(
          leaderId,
          "that leader lacks entries that were committed up to position " + committedPosition);
    }
    return position >= committedPosition;
  }

  /** Returns whether the local log may be erased, to restart it at {@code leaderStart}. */
  private boolean checkRestart(int leaderId, LogPoint leaderStart) {
    return logComparison.compareWithLeader(
        leaderId, leaderStart, reason -> recordDivergence(leaderId, reason));
  }

  private void recordDivergence(int peerId, String reason) {
    String description =
        "has a log that diverges from that of node "
            + peerId
            + ": "
            + reason
            + ". A survivor was promoted, or a data volume was rolled back; choose the log to keep, and run 'pomelo storage discard-log' on the other nodes";
    if (!isDiverged(peerId)) {
      LOGGER.error("{} {}", context.name(), description);
    }
    divergencesByPeerId.put(
        peerId, new Divergence(description, context.getTimeMs() + DIVERGENCE_LIFETIME_MS));
  }
}
