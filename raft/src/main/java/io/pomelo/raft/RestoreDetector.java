package io.pomelo.raft;

import io.pomelo.raft.message.HistoryUpdate;
import io.pomelo.raft.message.HistoryUpdate.StoredPrefix;
import io.pomelo.raft.message.MessageHeader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Detects a data directory that was rolled back in place, which keeps its file identities. The
 * leader announces the committed prefix that each voter has stored, every replica persists the
 * list, and a starting replica compares its log with its peers' lists before it takes part.
 */
final class RestoreDetector {
  private static final long ANNOUNCEMENT_INTERVAL_MS = 1000;

  /** How long a starting replica waits for peers that may be down. It keeps asking afterward. */
  private static final long STARTUP_TIMEOUT_MS = 1000;

  private final RaftNode node;
  private final Set<Integer> unansweredPeerIds;
  private long nextQueryTimeMs;
  private long nextAnnouncementTimeMs;

  RestoreDetector(RaftNode node) {
    this.node = node;
    unansweredPeerIds = new TreeSet<>(node.getPeerIds());
  }

  boolean isStartupCheckDone() {
    return unansweredPeerIds.isEmpty() || node.getTimeMs() >= STARTUP_TIMEOUT_MS;
  }

  void handleUpdate(MessageHeader sender, HistoryUpdate update) {
    unansweredPeerIds.remove(sender.nodeId());
    for (StoredPrefix prefix : update.prefixes()) {
      String witnessName = "node " + sender.nodeId();
      if (prefix.directoryId().equals(node.identity.directoryId())) {
        node.witnessedCommits.recordStoredCommit(prefix.toCommitPoint(), witnessName);
      } else {
        node.witnessedCommits.recordCommit(prefix.toCommitPoint(), witnessName);
      }
    }
    mergePrefixes(update.prefixes());
    if (update.isResponseRequired()) {
      sendUpdates(List.of(sender.nodeId()), /* isResponseRequired= */ false);
    }
  }

  /** Passes on what an earlier run of this replica has recorded. */
  void recordStoredPrefixes() {
    node.persistentState
        .getStoredPrefixes()
        .forEach(
            prefix -> node.witnessedCommits.recordCommit(prefix.toCommitPoint(), "an earlier run"));
  }

  void poll() {
    long nowMs = node.getTimeMs();
    if (!unansweredPeerIds.isEmpty() && nowMs >= nextQueryTimeMs) {
      nextQueryTimeMs = nowMs + Timeouts.HEARTBEAT_INTERVAL_MS;
      unansweredPeerIds.retainAll(node.getPeerIds());
      sendUpdates(unansweredPeerIds, /* isResponseRequired= */ true);
    }
    if (nowMs >= nextAnnouncementTimeMs && node.getRoleState() instanceof Leader leader) {
      nextAnnouncementTimeMs = nowMs + ANNOUNCEMENT_INTERVAL_MS;
      if (mergePrefixes(observePrefixes(leader))) {
        sendUpdates(node.getPeerIds(), /* isResponseRequired= */ false);
      }
    }
  }

  private List<StoredPrefix> observePrefixes(Leader leader) {
    List<StoredPrefix> prefixes = new ArrayList<>();
    prefixes.add(createPrefix(node.identity.directoryId(), node.log.getDurable().endPosition()));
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
        directoryId, node.getTerm(), Math.min(durablePosition, node.getCommitPosition()));
  }

  /** Keeps each voter's newest prefix, and returns whether that changed the persisted list. */
  private boolean mergePrefixes(List<StoredPrefix> newPrefixes) {
    List<StoredPrefix> oldPrefixes = node.persistentState.getStoredPrefixes();
    List<StoredPrefix> merged = new ArrayList<>();
    for (Voter voter : node.getMembership().voters()) {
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
    node.persistentState.setStoredPrefixes(merged);
    return true;
  }

  private void sendUpdates(Collection<Integer> peerIds, boolean isResponseRequired) {
    HistoryUpdate update =
        new HistoryUpdate(isResponseRequired, node.persistentState.getStoredPrefixes());
    peerIds.forEach(peerId -> node.sendMessage(peerId, update));
  }
}
