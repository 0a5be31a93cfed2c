package io.pomelo.raft.rollback;

import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.config.Voter;
import io.pomelo.raft.message.HistoryUpdate;
import io.pomelo.raft.message.HistoryUpdate.StoredPrefix;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.replication.FollowerProgress;
import io.pomelo.raft.replication.Leader;
import io.pomelo.raft.replication.Replicator;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.raft.state.RoleTransitions;
import io.pomelo.storage.log.CommitLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Detects a data directory that was rolled back in place, which keeps its file identities. The
 * leader announces the committed prefix that each voter has stored, every replica persists the
 * list, and a starting replica compares its log with its peers' lists before it takes part.
 */
public final class RestoreDetector {
  private static final long ANNOUNCEMENT_INTERVAL_MS = 1000;

  /** How long a starting replica waits for peers that may be down. It keeps asking afterward. */
  private static final long STARTUP_TIMEOUT_MS = 1000;

  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final LogPositions positions;
  private final PeerMessenger messenger;
  private final RoleTransitions roles;
  private final WitnessedCommits witnessedCommits;
  private final TermBoundaryRecorder boundaryRecorder;
  private final Set<Integer> unansweredPeerIds;
  private final Set<Integer> answeredPeerIds = new TreeSet<>();

  private int queriedLeaderId;
  private long queriedTerm = -1;

  /** The response of the leader of {@link #queriedTerm}. */
  private Optional<HistoryUpdate> leaderHistory = Optional.empty();

  private long nextQueryTimeMs;
  private long nextAnnouncementTimeMs;

  public RestoreDetector(
      ReplicaContext context,
      CommitLog log,
      PersistentState persistentState,
      GroupView group,
      LogPositions positions,
      PeerMessenger messenger,
      RoleTransitions roles,
      WitnessedCommits witnessedCommits) {
    this.context = context;
    this.log = log;
    this.persistentState = persistentState;
    this.group = group;
    this.positions = positions;
    this.messenger = messenger;
    this.roles = roles;
    this.witnessedCommits = witnessedCommits;
    boundaryRecorder = new TermBoundaryRecorder(log, persistentState, positions);
    unansweredPeerIds = new TreeSet<>(group.getPeerIds());
  }

  public boolean isStartupCheckDone() {
    return unansweredPeerIds.isEmpty() || context.getTimeMs() >= STARTUP_TIMEOUT_MS;
  }

  /**
   * Returns whether this replica has seen the list of {@code candidateId}, and otherwise asks for
   * it. The candidate may be the only witness, and a rolled-back membership may not name it.
   */
  public boolean checkCandidate(int candidateId) {
    boolean hasAnswered = answeredPeerIds.contains(candidateId);
    if (!hasAnswered) {
      queryPeers(List.of(candidateId));
    }
    return hasAnswered;
  }

  /**
   * Includes a candidate in the startup check although a rolled-back membership does not name it.
   * Afterward, a former voter could elect this replica before the candidate's list has arrived.
   */
  public void queryUnknownCandidate(int candidateId) {
    if (!group.getPeerIds().contains(candidateId)) {
      checkCandidate(candidateId);
    }
  }

  void queryPeers(Collection<Integer> peerIds) {
    sendUpdates(peerIds, /* isResponseRequired= */ true);
  }

  /**
   * Returns the current leader's history, which lists every voter. The result is empty until {@code
   * leaderId} has answered the query that this call starts.
   */
  Optional<HistoryUpdate> queryLeaderHistory(int leaderId) {
    if (queriedTerm != persistentState.getTerm()) {
      queriedLeaderId = leaderId;
      queriedTerm = persistentState.getTerm();
      leaderHistory = Optional.empty();
    }
    if (leaderHistory.isEmpty()) {
      queryPeers(List.of(leaderId));
    }
    return leaderHistory;
  }

  public void handleUpdate(MessageHeader sender, HistoryUpdate update) {
    if (sender.nodeId() == queriedLeaderId && sender.term() == queriedTerm) {
      leaderHistory = Optional.of(update);
    }
    unansweredPeerIds.remove(sender.nodeId());
    answeredPeerIds.add(sender.nodeId());
    for (StoredPrefix prefix : update.prefixes()) {
      String witnessName = "node " + sender.nodeId();
      if (prefix.directoryId().equals(context.identity().directoryId())) {
        witnessedCommits.recordStoredCommit(prefix.toCommitPoint(), witnessName);
      } else {
        witnessedCommits.recordCommit(prefix.toCommitPoint(), witnessName);
      }
    }
    mergePrefixes(update.prefixes());
    if (update.isResponseRequired()) {
      sendUpdates(List.of(sender.nodeId()), /* isResponseRequired= */ false);
    }
  }

  /** Passes on what an earlier run of this replica has recorded. */
  public void recordStoredPrefixes() {
    persistentState
        .getStoredPrefixes()
        .forEach(prefix -> witnessedCommits.recordCommit(prefix.toCommitPoint(), "an earlier run"));
  }

  public void poll() {
    boundaryRecorder.poll();
    long nowMs = context.getTimeMs();
    if (!unansweredPeerIds.isEmpty() && nowMs >= nextQueryTimeMs) {
      nextQueryTimeMs = nowMs + RaftTimeouts.HEARTBEAT_INTERVAL_MS;
      unansweredPeerIds.retainAll(group.getPeerIds());
      queryPeers(unansweredPeerIds);
    }
    if (nowMs >= nextAnnouncementTimeMs && roles.getRoleState() instanceof Leader leader) {
      nextAnnouncementTimeMs = nowMs + ANNOUNCEMENT_INTERVAL_MS;
      if (mergePrefixes(observePrefixes(leader))) {
        sendUpdates(group.getPeerIds(), /* isResponseRequired= */ false);
      }
    }
  }

  private List<StoredPrefix> observePrefixes(Leader leader) {
    List<StoredPrefix> prefixes = new ArrayList<>();
    prefixes.add(createPrefix(context.identity().directoryId(), log.getDurable().endPosition()));
    for (Replicator replicator : leader.getQuorum().getReplicators()) {
      FollowerProgress progress = replicator.getProgress();
      if (progress != null) {
        prefixes.add(
            createPrefix(progress.getVoter().directoryId(), progress.getDurablePosition()));
      }
    }
    // Only these prefixes are known to end in the current term.
    prefixes.removeIf(prefix -> prefix.endPosition() < leader.getFirstEntryEndPosition());
    return prefixes;
  }

  private StoredPrefix createPrefix(UUID directoryId, long durablePosition) {
    return new StoredPrefix(
        directoryId,
        persistentState.getTerm(),
        Math.min(durablePosition, positions.getCommitPosition()));
  }

  /** Keeps each voter's newest prefix, and returns whether that changed the persisted list. */
  private boolean mergePrefixes(List<StoredPrefix> newPrefixes) {
    List<StoredPrefix> oldPrefixes = persistentState.getStoredPrefixes();
    List<StoredPrefix> merged = new ArrayList<>();
    for (Voter voter : group.getMembership().voters()) {
      Stream.concat(oldPrefixes.stream(), newPrefixes.stream())
          .filter(prefix -> prefix.directoryId().equals(voter.directoryId()))
          .max(
              Comparator.comparingLong(StoredPrefix::term)
                  .thenComparingLong(StoredPrefix::endPosition))
          .ifPresent(merged::add);
    }
    if (merged.equals(oldPrefixes)) {
      return false;
    }
    persistentState.setStoredPrefixes(merged);
    return true;
  }

  private void sendUpdates(Collection<Integer> peerIds, boolean isResponseRequired) {
    List<StoredPrefix> prefixes = new ArrayList<>(persistentState.getStoredPrefixes());
    if (group.isLocalLeader()) {
      // The list names every voter, for queryLeaderHistory.
      for (Voter voter : group.getMembership().voters()) {
        if (prefixes.stream()
            .noneMatch(prefix -> prefix.directoryId().equals(voter.directoryId()))) {
          prefixes.add(new StoredPrefix(voter.directoryId(), 0, 0));
        }
      }
    }
    HistoryUpdate update =
        new HistoryUpdate(isResponseRequired, prefixes, persistentState.getTermBoundaries());
    peerIds.forEach(peerId -> messenger.sendMessage(peerId, update));
  }
}
