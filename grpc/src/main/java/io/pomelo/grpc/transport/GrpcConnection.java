package io.pomelo.grpc.transport;

import io.grpc.Metadata;
import io.netty.channel.Channel;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.producer.PauseDetector;
import io.pomelo.connector.producer.SendAge;
import io.pomelo.connector.producer.StockConnection;
import io.pomelo.protocol.ByteBudget;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.security.ConnectionLogin;
import io.pomelo.protocol.security.Principal;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One client's connection: its credential, its calls, and its share of the memory budgets. */
public final class GrpcConnection implements StockConnection {
  /** A connection that holds less than this is served even while a shared budget is exceeded. */
  private static final int RESERVED_BYTES = 64 << 10;

  /** Above this many unsent bytes, a connection is given no messages. */
  private static final int MAX_UNSENT_BYTES = 2 << 20;

  private final Channel channel;
  private final @Nullable ConnectionLogin login;
  private final CallAuthenticator authenticator;
  private final Clock clock;
  private final PauseDetector pauses;
  private final PingProbe probe;
  private final ResetCounter resets = new ResetCounter();
  private final SendAge sendAge;
  private final HostAddress remoteHost;
  private final ByteBudget requestBudget;
  private final ByteBudget responseBudget;
  private final Set<GrpcCall<?>> calls = new HashSet<>();
  private long requestBytes;
  private long unsentBytes;
  private boolean hasSimpleConsumer;

  GrpcConnection(
      Channel channel,
      @Nullable ConnectionLogin login,
      CallAuthenticator authenticator,
      Clock clock,
      PauseDetector pauses,
      ByteBudget requestBudget,
      ByteBudget responseBudget) {
    this.channel = channel;
    this.login = login;
    this.authenticator = authenticator;
    this.clock = clock;
    this.pauses = pauses;
    this.requestBudget = requestBudget;
    this.responseBudget = responseBudget;
    sendAge = new SendAge(clock, pauses);
    probe = new PingProbe(channel, clock);
    channel.pipeline().addLast(resets);
    remoteHost = HostAddress.of((InetSocketAddress) channel.remoteAddress());
  }

  @Override
  public void addCloseListener(Runnable listener) {
    channel.closeFuture().addListener(_ -> listener.run());
  }

  @Override
  public CompletableFuture<Boolean> sendProbe() {
    return probe.requestAnswer();
  }

  @Override
  public long getCancellationCount() {
    return resets.getResetCount();
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  public boolean hasSimpleConsumer() {
    return hasSimpleConsumer;
  }

  public void markSimpleConsumer() {
    hasSimpleConsumer = true;
  }

  public HostAddress getRemoteHost() {
    return remoteHost;
  }

  public PingProbe getProbe() {
    return probe;
  }

  /** Returns false if a message of {@code byteCount} must wait for the shared response budget. */
  public boolean hasResponseCapacity(int byteCount) {
    return byteCount < RESERVED_BYTES || !responseBudget.isExceeded();
  }

  /** Returns false while messages must wait for the client to read earlier responses. */
  public boolean isWritable() {
    return unsentBytes < RESERVED_BYTES
        || (unsentBytes < MAX_UNSENT_BYTES && !responseBudget.isExceeded());
  }

  /**
   * Returns how long a send has been in transit.
   *
   * @param isAttemptTime false if {@code bornAtMs} may precede the send call. It then counts only
   *     after a pause of the node, when nothing else shows that the client has given up
   */
  public long measureSendAgeMs(long bornAtMs, boolean isAttemptTime) {
    long ageMs = sendAge.measureAgeMs(bornAtMs);
    return isAttemptTime || pauses.isRecovering() ? ageMs : 0;
  }

  /** Counts a send against the credential's quotas, or throws OVERLOADED. */
  public void chargeSend(int messageCount, int byteCount) {
    if (login != null) {
      login.chargeSend(messageCount, byteCount);
    }
  }

  /** Counts any other request against the credential's quotas, or throws OVERLOADED. */
  public void chargeRequest() {
    if (login != null) {
      login.chargeRequest();
    }
  }

  Principal authenticateCall(Metadata headers) {
    return login == null ? Principal.UNSECURED : authenticator.verifyHeaders(login, headers);
  }

  long getNowNanos() {
    return clock.getMonotonicNanos();
  }

  void addCall(GrpcCall<?> call) {
    calls.add(call);
    probe.recordCall();
  }

  void removeCall(GrpcCall<?> call) {
    calls.remove(call);
  }

  boolean hasRequestCapacity() {
    return requestBytes < RESERVED_BYTES || !requestBudget.isExceeded();
  }

  void addRequestBytes(long byteCount) {
    requestBytes += byteCount;
    requestBudget.addBytes(byteCount);
  }

  void addUnsentBytes(long byteCount) {
    unsentBytes += byteCount;
    responseBudget.addBytes(byteCount);
  }

  void endStalledCalls() {
    long nowNanos = getNowNanos();
    List.copyOf(calls).forEach(call -> call.endIfStalled(nowNanos));
  }

  /** Bypasses the library's handler, which would wait for the calls to end. */
  void close() {
    var _ = channel.pipeline().firstContext().close();
  }
}
