package io.pomelo.raft.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.raft.message.RepairMessage.RepairRequest;
import io.pomelo.raft.message.RepairMessage.RepairResponse;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.repair.DamageQueue;
import io.pomelo.storage.repair.DataCopy;
import io.pomelo.storage.repair.DataCopy.Status;
import io.pomelo.storage.repair.RepairableStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Asks all peers for one damaged range, and offers their copies in the order of arrival. The local
 * copy comes last: it may be intact where the others are not, or its read failure was transient.
 */
final class RepairAttempt {
  private static final long TIMEOUT_MS = 2000;

  enum Outcome {
    RUNNING,
    SUCCEEDED,
    FAILED
  }

  final RepairableStore store;
  final DamageQueue.Item item;

  private final ReplicaContext context;
  private final RepairRequest request;
  private final List<Integer> peerIds;
  private final long deadlineMs;
  private final Map<Integer, Status> statusesByPeerId = new TreeMap<>();
  private final Deque<DataCopy> copies = new ArrayDeque<>();
  private boolean isLocalCopyRequested;
  private boolean isIoRunning;
  private boolean hasSucceeded;

  RepairAttempt(
      ReplicaContext context,
      GroupView group,
      PeerMessenger messenger,
      RepairableStore store,
      DamageQueue.Item item) {
    this.context = context;
    this.store = store;
    this.item = item;
    ByteBuf range = Unpooled.buffer();
    item.getDamage().encodeRequest(range);
    request = new RepairRequest(context.environment().random().nextLong(), store.getName(), range);
    peerIds = group.getPeerIds();
    deadlineMs = context.getTimeMs() + TIMEOUT_MS;
    peerIds.forEach(peerId -> messenger.sendMessage(peerId, request));
  }

  void handleResponse(int peerId, RepairResponse response) {
    if (response.requestId() == request.requestId()
        && statusesByPeerId.putIfAbsent(peerId, response.copy().status()) == null) {
      copies.add(response.copy());
    }
  }

  Outcome advanceAttempt(long appliedPosition) {
    while (!isIoRunning) {
      if (hasSucceeded || !item.getDamage().isPending()) {
        return Outcome.SUCCEEDED;
      }
      if (!copies.isEmpty()) {
        isIoRunning = true;
        item.getDamage()
            .acceptCopy(
                copies.remove(),
                hasShrunk -> {
                  isIoRunning = false;
                  hasSucceeded = hasShrunk;
                });
      } else if (!hasAllResponses() && context.getTimeMs() < deadlineMs) {
        break;
      } else if (isLocalCopyRequested) {
        return Outcome.FAILED;
      } else {
        isLocalCopyRequested = true;
        isIoRunning = true;
        store.readCopy(
            request.range().slice(),
            appliedPosition,
            copy -> {
              isIoRunning = false;
              copies.add(copy);
            });
      }
    }
    return Outcome.RUNNING;
  }

  boolean isDiscardedBy(int peerId) {
    return statusesByPeerId.get(peerId) == Status.DISCARDED;
  }

  boolean isDiscardedByAnyPeer() {
    return statusesByPeerId.containsValue(Status.DISCARDED);
  }

  /** Returns whether every peer has reported that its copy is damaged too. */
  boolean isDamagedEverywhere() {
    return hasAllResponses()
        && statusesByPeerId.values().stream().allMatch(status -> status == Status.DAMAGED);
  }

  /**
   * As {@link #isDamagedEverywhere}, but a peer may lack the range, as one that is being rebuilt.
   */
  boolean isDamagedWhereStored() {
    return isDamagedEverywhere()
        || (hasAllResponses()
            && statusesByPeerId.containsValue(Status.DAMAGED)
            && !statusesByPeerId.containsValue(Status.INTACT));
  }

  String describeResponses() {
    return peerIds.stream()
        .map(
            peerId ->
                "node "
                    + peerId
                    + ": "
                    + Objects.toString(statusesByPeerId.get(peerId), "no response")
                        .toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(", "));
  }

  private boolean hasAllResponses() {
    return statusesByPeerId.keySet().containsAll(peerIds);
  }
}
