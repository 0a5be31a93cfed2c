package io.pomelo.server.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.protocol.security.CredentialUpdate;
import io.pomelo.protocol.security.FollowCredentialsRequest;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Copies the credentials from another node, for a node that no current log supplies. It keeps a
 * node that answers, and otherwise tries the next. Used on the replica thread.
 */
public final class CredentialFollower {
  /** An answer vouches for the credentials for this long after its request. */
  static final long LEASE_MS = 10_000;

  private static final long INTERVAL_MS = 200;
  private static final long RESPONSE_TIMEOUT_MS = 1_000;

  private final String clientAddress;
  private final NodeRequestSender sender;
  private final Clock clock;
  private CredentialSnapshot snapshot = CredentialSnapshot.NONE;
  private long leaseEndMs = Long.MIN_VALUE;
  private long nextRequestTimeMs = Long.MIN_VALUE;
  private long requestSequence;
  private int sourceIndex;
  private boolean hasSourceAnswered = true;

  /** {@code nodeId} spreads the followers over the sources. */
  public CredentialFollower(
      int nodeId, String clientAddress, NodeRequestSender sender, Clock clock) {
    this.clientAddress = clientAddress;
    this.sender = sender;
    this.clock = clock;
    sourceIndex = nodeId;
  }

  /** Returns the newest answer. */
  public CredentialSnapshot getSnapshot() {
    return snapshot;
  }

  public boolean hasLease() {
    return clock.getMonotonicMs() < leaseEndMs;
  }

  /** Records that the node's own log, or the controller, has just supplied the credentials. */
  public void renewLease() {
    leaseEndMs = clock.getMonotonicMs() + LEASE_MS;
  }

  /** Sends the next request if one is due. */
  public void poll(UUID clusterId, Supplier<List<Integer>> sourcePeerIds) {
    long nowMs = clock.getMonotonicMs();
    if (nowMs < nextRequestTimeMs) {
      return;
    }
    nextRequestTimeMs = nowMs + RESPONSE_TIMEOUT_MS;
    List<Integer> peerIds = sourcePeerIds.get();
    if (!peerIds.isEmpty()) {
      sourceIndex = (sourceIndex + (hasSourceAnswered ? 0 : 1)) % peerIds.size();
      hasSourceAnswered = false;
      sender.sendRequest(
          peerIds.get(sourceIndex),
          FrameType.FOLLOW_CREDENTIALS,
          new FollowCredentialsRequest(
              clusterId, clientAddress, snapshot.metadataVersion(), snapshot.table().version()),
          new ResponseCallback(++requestSequence, nowMs, snapshot.table()));
    }
  }

  private final class ResponseCallback implements NodeRequestSender.Callback {
    private final long sequence;
    private final long sendTimeMs;
    private final CredentialTable knownTable;

    ResponseCallback(long sequence, long sendTimeMs, CredentialTable knownTable) {
      this.sequence = sequence;
      this.sendTimeMs = sendTimeMs;
      this.knownTable = knownTable;
    }

    @Override
    public void onResponse(ByteBuf body) {
      CredentialUpdate update = CredentialUpdate.decode(body);
      boolean isUsable = update.metadataVersion() >= snapshot.metadataVersion();
      if (isUsable) {
        snapshot =
            new CredentialSnapshot(
                update.metadataVersion(), Objects.requireNonNullElse(update.table(), knownTable));
        leaseEndMs = Math.max(leaseEndMs, sendTimeMs + LEASE_MS);
      }
      // The next request confirms a new table, which a command may be waiting for.
      finishRequest(isUsable, isUsable && update.table() != null ? 0 : INTERVAL_MS);
    }

    @Override
    public void onFailure(ErrorCode errorCode, ErrorResponse error) {
      finishRequest(/* isAnswered= */ false, INTERVAL_MS);
    }

    private void finishRequest(boolean isAnswered, long nextRequestDelayMs) {
      if (sequence == requestSequence) {
        hasSourceAnswered = isAnswered;
        nextRequestTimeMs = clock.getMonotonicMs() + nextRequestDelayMs;
      }
    }
  }
}
