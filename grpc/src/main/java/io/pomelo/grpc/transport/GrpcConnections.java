package io.pomelo.grpc.transport;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.netty.channel.Channel;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.producer.PauseDetector;
import io.pomelo.protocol.ByteBudget;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.security.ConnectionLogin;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The open connections, and the memory budgets that they share. */
public final class GrpcConnections {
  private static final Duration STALL_CHECK_INTERVAL = Duration.ofSeconds(1);

  private record AddressPair(@Nullable SocketAddress remote, @Nullable SocketAddress local) {}

  private final Map<AddressPair, GrpcConnection> connections = new HashMap<>();
  private final GrpcClients clients = new GrpcClients();
  private final Clock clock;
  private final Supplier<OptionalLong> groupTimeMs;
  private final PauseDetector pauses;
  private final ByteBudget requestBudget;
  private final ByteBudget responseBudget;
  private final PeriodicTask stallCheck;

  /** Requests and unsent responses may each hold {@code bufferBytes}. */
  public GrpcConnections(
      ClientRuntime runtime,
      Clock groupClock,
      Supplier<OptionalLong> groupTimeMs,
      PauseDetector pauses,
      long bufferBytes) {
    this.pauses = pauses;
    clock = groupClock;
    this.groupTimeMs = groupTimeMs;
    requestBudget = new ByteBudget(bufferBytes);
    responseBudget = new ByteBudget(bufferBytes);
    stallCheck = new PeriodicTask(runtime, STALL_CHECK_INTERVAL, this::endStalledCalls);
  }

  public boolean isEmpty() {
    return connections.isEmpty();
  }

  /** Returns whether a connection has matched {@code condition}. */
  public boolean closeConnections(Predicate<GrpcConnection> condition) {
    List<GrpcConnection> matches = connections.values().stream().filter(condition).toList();
    matches.forEach(GrpcConnection::close);
    return !matches.isEmpty();
  }

  GrpcClients getClients() {
    return clients;
  }

  void addChannel(Channel channel, @Nullable ConnectionLogin login) {
    AddressPair addresses = new AddressPair(channel.remoteAddress(), channel.localAddress());
    GrpcConnection connection =
        new GrpcConnection(
            channel,
            login,
            new CallAuthenticator(groupTimeMs),
            clock,
            pauses,
            requestBudget,
            responseBudget);
    connections.put(addresses, connection);
    channel.closeFuture().addListener(_ -> connections.remove(addresses, connection));
    stallCheck.ensureScheduled();
  }

  /** Returns the connection of a call with {@code attributes}, or null if it has closed. */
  @Nullable GrpcConnection findConnection(Attributes attributes) {
    return connections.get(
        new AddressPair(
            attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR),
            attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR)));
  }

  private boolean endStalledCalls() {
    List.copyOf(connections.values()).forEach(GrpcConnection::endStalledCalls);
    clients.removeSilentClients();
    return !isEmpty();
  }
}
