package io.pomelo.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.producer.BatchLimit;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.protocol.security.ConnectionLogin;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Secret;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The identity of one client connection to a secured node. */
public final class ChannelLogin implements ConnectionLogin {
  private static final int MAX_REFUSED_BATCHES = 1024;

  private record BatchId(long sessionId, int epoch, long sequence) {}

  /** Belongs to the connection's network thread. */
  private final SequencedSet<BatchId> refusedBatches = new LinkedHashSet<>();

  private final Channel channel;
  private final AccountRegistry registry;
  private final UnauthenticatedChannels unauthenticatedChannels;
  private final RefusalLog refusals;

  /** Null before the authentication, and for a node. */
  private volatile @Nullable Account account;

  private volatile boolean isNode;
  private volatile boolean isRevoked;
  private volatile String secretHash = "";
  private @Nullable Secret secret;

  ChannelLogin(
      Channel channel,
      AccountRegistry registry,
      UnauthenticatedChannels unauthenticatedChannels,
      RefusalLog refusals) {
    this.channel = channel;
    this.registry = registry;
    this.unauthenticatedChannels = unauthenticatedChannels;
    this.refusals = refusals;
  }

  /** Returns the principal of an authenticated connection. Any thread may call this. */
  public Principal getPrincipal() {
    return isNode ? Principal.NODE : Objects.requireNonNull(account).getPrincipal();
  }

  /** Returns the request with which an authenticated native connection logs in at another node. */
  public AuthenticateRequest getAuthentication() {
    return isNode
        ? AuthenticateRequest.NODE
        : new AuthenticateRequest(getPrincipal().getName(), Objects.requireNonNull(secret));
  }

  @Override
  public boolean isAuthenticated() {
    return isNode || account != null;
  }

  @Override
  public Principal verifySignature(String name, Predicate<Secret> verifier) {
    try {
      checkEncryption();
      if (secret == null) {
        verifySecret(
            name,
            registry.listSecrets(name).stream()
                .filter(verifier)
                .findFirst()
                .orElseThrow(() -> registry.newRefusal(name)));
      } else if (!name.equals(getPrincipal().getName()) || !verifier.test(secret)) {
        throw new PomeloException(
            ErrorCode.UNAUTHENTICATED,
            "the request is not signed with the credential of its connection");
      }
      return getValidAccount().getPrincipal();
    } catch (PomeloException e) {
      logRefusal(e);
      throw e;
    }
  }

  @Override
  public void chargeSend(int messageCount, int byteCount) {
    getValidAccount().chargeSend(messageCount, byteCount);
  }

  @Override
  public void chargeRequest() {
    getValidAccount().chargeRequest();
  }

  /** Applies the quotas and the produce permissions to a valid request of the native protocol. */
  public void admitRequest(FrameType type, ByteBuf body) {
    if (isNode) {
      return;
    }
    Account current = getValidAccount();
    switch (type) {
      case PRODUCE -> {
        ProduceBatch batch = ProduceBatch.decode(body.slice());
        checkBatchLimit(current, batch, body.readableBytes());
        current.chargeSend(batch.recordCount(), body.readableBytes());
        current.getProduceFilter().markDeniedRecords(body, registry.getMetadata());
      }
      // Refusing these would end leases, or stall streams, whose updates are not repeated.
      case HEARTBEAT, UPDATE_STREAM, CLOSE_STREAM -> {}
      // Deliveries have no quota.
      case FETCH -> {}
      default -> current.chargeRequest();
    }
  }

  /**
   * Refuses a batch above a burst once, so that its sender can split it. If the same batch returns,
   * it cannot be split: it is one transaction, may be stored already, or is of an earlier release.
   */
  private void checkBatchLimit(Account current, ProduceBatch batch, int byteCount) {
    BatchLimit limit = current.getBatchLimit();
    if (batch.recordCount() > 1
        && limit.isExceededBy(batch.recordCount(), byteCount)
        && refusedBatches.add(new BatchId(batch.sessionId(), batch.epoch(), batch.sequence()))) {
      if (refusedBatches.size() > MAX_REFUSED_BATCHES) {
        refusedBatches.removeFirst();
      }
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "credential '%s' exceeds its quota: %s"
              .formatted(current.getCredential().name(), limit.formatMessage()));
    }
  }

  void checkEncryption() {
    if (channel.pipeline().get(SslHandler.class) == null) {
      throw new PomeloException(
          ErrorCode.UNAUTHENTICATED, "the node requires TLS and a credential");
    }
  }

  /** Authenticates the connection as a node if it has presented a node's certificate. */
  boolean tryVerifyNode() {
    if (NodeCertificates.isConnectedToNode(channel)) {
      isNode = true;
      unauthenticatedChannels.removeChannel(channel);
    }
    return isNode;
  }

  void verifySecret(String name, Secret presentedSecret) {
    secretHash = presentedSecret.computeHash();
    registry.addLogin(this, name, secretHash);
    secret = presentedSecret;
    channel.closeFuture().addListener(_ -> registry.removeLogin(this, name));
    unauthenticatedChannels.removeChannel(channel);
  }

  void logRefusal(PomeloException refusal) {
    refusals.logRefusal(channel, refusal.getMessage());
  }

  String getSecretHash() {
    return secretHash;
  }

  void setAccount(Account newAccount) {
    account = newAccount;
  }

  /** Refuses further requests at once, because closing a TLS connection takes time. */
  String formatRemoteAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? NetUtil.toSocketAddressString(address)
        : String.valueOf(channel.remoteAddress());
  }

  void revokeAccess() {
    isRevoked = true;
    ChannelCloser.closeChannel(channel);
  }

  private Account getValidAccount() {
    if (isRevoked) {
      // Retryable, because a new connection may still have the permission that this request needs.
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the connection is closing, because its credential has changed");
    }
    return Objects.requireNonNull(account);
  }
}
