package io.pomelo.raft.standby;

import io.pomelo.raft.config.RemoteNodeIds;
import io.pomelo.raft.message.LogMark;
import io.pomelo.raft.message.StreamMessage.Function;
import io.pomelo.raft.message.StreamMessage.Status;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.ReplicaContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The recent statuses of the replicas in both regions, and what follows from them. */
final class PeerTable {
  private static final long STATUS_LIFETIME_MS = 700;

  private record Peer(int peerId, Status status, long receiveTimeMs) {
    boolean isRemote() {
      return RemoteNodeIds.isRemote(peerId);
    }
  }

  private static final Comparator<Peer> SOURCE_QUALITY =
      Comparator.<Peer, Boolean>comparing(peer -> peer.status().function() == Function.LEADER)
          .thenComparingLong(peer -> peer.status().servedPosition());

  private final ReplicaContext context;
  private final Map<Integer, Peer> peersById = new TreeMap<>();
  private List<Integer> localIds = List.of();
  private List<Integer> remoteIds = List.of();

  PeerTable(ReplicaContext context) {
    this.context = context;
  }

  /** The ids exclude this node's, and {@code newRemoteIds} are results of toRemoteId. */
  void setPeerIds(List<Integer> newLocalIds, List<Integer> newRemoteIds) {
    localIds = newLocalIds;
    remoteIds = newRemoteIds;
    peersById.keySet().removeIf(peerId -> !isPeer(peerId));
  }

  boolean isPeer(int peerId) {
    return localIds.contains(peerId) || remoteIds.contains(peerId);
  }

  List<Integer> getLocalIds() {
    return localIds;
  }

  List<Integer> getRemoteIds() {
    return remoteIds;
  }

  void recordStatus(int peerId, Status status) {
    peersById.put(peerId, new Peer(peerId, status, context.getTimeMs()));
  }

  /** On a slow link, a status can wait behind entries for longer than its lifetime. */
  void recordContact(int peerId) {
    peersById.computeIfPresent(
        peerId, (_, peer) -> new Peer(peerId, peer.status(), context.getTimeMs()));
  }

  void removePeer(int peerId) {
    peersById.remove(peerId);
  }

  void clear() {
    peersById.clear();
  }

  List<Status> listLocalStatuses() {
    return streamPeers().filter(peer -> !peer.isRemote()).map(Peer::status).toList();
  }

  private Stream<Peer> streamPeers() {
    return peersById.values().stream()
        .filter(peer -> context.getTimeMs() - peer.receiveTimeMs() < STATUS_LIFETIME_MS);
  }

  /**
   * Returns the replica to copy from, or NO_NODE. One replica of a region copies from the other
   * region, so the entries cross the link once. Of two such relays, the lower id remains.
   *
   * @param endPosition of the local log
   * @param mayRelay false if the other replicas should not depend on this one
   */
  int selectSource(int sourceId, long endPosition, boolean mayRelay) {
    boolean isRelay = RemoteNodeIds.isRemote(sourceId);
    Predicate<Peer> isLocal = peer -> !peer.isRemote();
    return findBest(isLocal.and(peer -> peer.status().function().isActive()))
        .or(
            () ->
                streamPeers()
                    .filter(isLocal.and(peer -> peer.status().function() == Function.RELAY))
                    .filter(peer -> !isRelay || peer.peerId() < context.identity().nodeId())
                    .findFirst())
        .or(() -> findBest(isLocal.and(peer -> peer.status().servedPosition() > endPosition)))
        .or(() -> findBest(peer -> mayRelay && peer.isRemote()))
        .or(() -> findBest(isLocal))
        .map(Peer::peerId)
        .orElse(GroupView.NO_NODE);
  }

  /**
   * Returns whether a replica of this region is rebuilding its state, or has a lower id and needs
   * to, because its log ends before {@code sourceStartPosition}.
   */
  boolean hasPrecedingRebuild(long sourceStartPosition) {
    return streamPeers()
        .filter(peer -> !peer.isRemote())
        .filter(peer -> peer.status().last().index() > 0)
        .filter(peer -> peer.status().last().endPosition() < sourceStartPosition)
        .anyMatch(
            peer ->
                peer.status().servedPosition() == 0 || peer.peerId() < context.identity().nodeId());
  }

  private Optional<Peer> findBest(Predicate<Peer> filter) {
    return streamPeers()
        .filter(filter.and(peer -> peer.status().servedPosition() > 0))
        .max(SOURCE_QUALITY);
  }

  /** A replica that is down counts with nothing. */
  LogMark computeMajorityMark(LogMark own) {
    List<LogMark> marks = new ArrayList<>(List.of(own));
    listLocalStatuses().forEach(status -> marks.add(status.stored()));
    int majorityCount = (localIds.size() + 1) / 2 + 1;
    if (marks.size() < majorityCount) {
      return LogMark.NONE;
    }
    int index = marks.size() - majorityCount;
    return new LogMark(
        marks.stream().mapToLong(LogMark::position).sorted().toArray()[index],
        marks.stream().mapToLong(LogMark::timeMs).sorted().toArray()[index]);
  }
}
