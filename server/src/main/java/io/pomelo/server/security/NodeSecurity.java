package io.pomelo.server.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.util.ReferenceCountUtil;
import io.pomelo.client.Credentials;
import io.pomelo.client.runtime.ConnectionSecurity;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.protocol.security.PreviousLogins;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Secret;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Secures the connections of one node. A node without security has no instance. Thread-safe. */
public final class NodeSecurity implements AutoCloseable {
  /** Only the members of a node's Raft groups connect to its peer port. */
  private static final int MAX_UNAUTHENTICATED_PEERS = 256;

  private final AccountRegistry accounts;
  private final TlsContexts tls;
  private final UnauthenticatedChannels unauthenticatedClients;
  private final UnauthenticatedChannels unauthenticatedPeers =
      new UnauthenticatedChannels(MAX_UNAUTHENTICATED_PEERS);
  private final RefusalLog refusals = new RefusalLog();
  private final TlsFailureHandler tlsFailureHandler = new TlsFailureHandler();
  private volatile String adminSecretHash = "";

  private NodeSecurity(NodeConfig config, Path directory) throws IOException {
    accounts =
        new AccountRegistry(config.groupId(), config.security().maxConnections(), Clock.SYSTEM);
    unauthenticatedClients =
        new UnauthenticatedChannels(config.security().maxUnauthenticatedConnections());
    tls =
        new TlsContexts(
            directory,
            files -> {
              adminSecretHash = files.adminSecretHash();
              accounts.setAdminSecretHash(files.adminSecretHash());
            });
  }

  /** Loads the security directory of {@code config}, or returns null if it has none. */
  public static @Nullable NodeSecurity loadIfConfigured(NodeConfig config) throws IOException {
    Path directory = config.security().directory();
    return directory == null ? null : new NodeSecurity(config, directory);
  }

  /** Returns a value that all nodes share, and that no client but the administrator can compute. */
  public String getNodeSecret() {
    return adminSecretHash;
  }

  public Instant getCertificateExpiryTime() {
    return tls.getCurrent().files().getChainExpiryTime();
  }

  /** Applies changes of the security directory from now until {@link #close}. */
  public void startReloading() {
    tls.startReloading();
  }

  /** Publishes the replica's queues to the other threads. */
  public void publishMetadata(ClusterMetadata metadata) {
    accounts.publishMetadata(metadata);
  }

  /** Enforces {@code table}, and closes the connections that it permits less. */
  public void replaceCredentials(CredentialTable table) {
    accounts.replaceCredentials(table);
  }

  /** As {@link #publishMetadata}, for a member, whose refusals are final once it has caught up. */
  public void updateMetadata(ClusterMetadata metadata, boolean isCurrent) {
    accounts.updateMetadata(metadata, isCurrent);
  }

  /** Any other node's refusals are final while {@code isComplete}. */
  public void setCredentialsComplete(boolean isComplete) {
    accounts.setCredentialsComplete(isComplete);
  }

  public void setMaxConnections(int maxConnections) {
    accounts.setMaxConnections(maxConnections);
  }

  public PreviousLogins listPreviousLogins(String credentialName) {
    return accounts.listPreviousLogins(credentialName);
  }

  /** Checks a credential that accompanies a single request, or throws {@link PomeloException}. */
  public Principal authenticate(String name, String secret) {
    return accounts.getVerifiedAccount(name, new Secret(secret).computeHash()).getPrincipal();
  }

  /** Reports a refused request, subject to the rate limit on such log lines. */
  public void logRefusal(Channel channel, String reason) {
    refusals.logRefusal(channel, reason);
  }

  /** Returns what a client inside this node needs to act for the holder of a credential. */
  public Credentials createCredentials(String name, String secret) {
    return new Credentials(name, secret, tls.getCurrent().files().authorityPem());
  }

  /** Returns what a client inside this node needs to act as the node, without restrictions. */
  public ConnectionSecurity getNodeIdentity() {
    return new ConnectionSecurity(
        () -> tls.getCurrent().outbound(), () -> AuthenticateRequest.NODE);
  }

  /** Adds TLS to an accepted HTTP connection. It asks browsers for no certificate. */
  public void addServerTls(Channel channel) {
    channel
        .pipeline()
        .addLast(tls.getCurrent().httpPort().newHandler(channel.alloc()), tlsFailureHandler);
  }

  /** Adds mutual TLS to a connection to the node at {@code address}. */
  public void secureOutboundChannel(Channel channel, HostPort address) {
    channel
        .pipeline()
        .addLast(
            tls.getCurrent()
                .outbound()
                .newHandler(channel.alloc(), address.host(), address.port()));
  }

  /** Makes a channel of {@link #secureSigningChannel} authenticate with its first native frame. */
  public static void requireAuthentication(Channel channel, ChannelLogin login) {
    channel.pipeline().addLast(new AuthenticationHandler(login));
  }

  /**
   * Adds TLS and the limits on unauthenticated clients, which suffice if each request is signed.
   */
  public ChannelLogin secureSigningChannel(Channel channel) {
    unauthenticatedClients.admitChannel(channel);
    // Plain text passes this handler only to get an error that its sender can read: the login
    // refuses it.
    channel
        .pipeline()
        .addLast(new OptionalSslHandler(tls.getCurrent().clientPort()), tlsFailureHandler);
    return new ChannelLogin(channel, accounts, unauthenticatedClients, refusals);
  }

  /**
   * Authenticates the client that a verified peer relays, or throws {@link PomeloException}. The
   * channel's certificate is the peer's, so it counts only if the client is a node too.
   */
  public ChannelLogin logInRelayedClient(Channel channel, AuthenticateRequest credential) {
    ChannelLogin login = new ChannelLogin(channel, accounts, unauthenticatedClients, refusals);
    try {
      if (!credential.name().isEmpty() || !login.tryVerifyNode()) {
        login.verifySecret(credential.name(), credential.secret());
      }
      return login;
    } catch (PomeloException refusal) {
      login.logRefusal(refusal);
      throw refusal;
    }
  }

  /** Secures an accepted peer connection: later handlers receive only the bytes of a node. */
  public void securePeerChannel(Channel channel) {
    if (unauthenticatedPeers.admitChannel(channel)) {
      channel
          .pipeline()
          .addLast(
              tls.getCurrent().peerPort().newHandler(channel.alloc()),
              tlsFailureHandler,
              new PeerVerifier());
    }
  }

  @Override
  public void close() {
    tls.close();
  }

  private final class PeerVerifier extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (NodeCertificates.isConnectedToNode(context.channel())) {
        unauthenticatedPeers.removeChannel(context.channel());
        context.pipeline().remove(this);
        context.fireChannelRead(message);
      } else {
        ReferenceCountUtil.release(message);
        refusals.refuseChannel(
            context.channel(), "its certificate lacks " + NodeCertificates.SUBJECT_ATTRIBUTE);
      }
    }
  }
}
