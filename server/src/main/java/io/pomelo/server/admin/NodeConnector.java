package io.pomelo.server.admin;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.pomelo.client.Credentials;
import io.pomelo.client.runtime.ConnectionSecurity;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.security.SecurityFiles;
import io.pomelo.server.support.ConcurrentTasks;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Creates the {@link NodeClient}s of one identity. Thread-safe. */
public final class NodeConnector {
  public static final NodeConnector UNSECURED = new NodeConnector(null, null);

  private final @Nullable SSLSocketFactory tls;
  private final @Nullable AuthenticateRequest authentication;

  private NodeConnector(
      @Nullable SSLSocketFactory tls, @Nullable AuthenticateRequest authentication) {
    this.tls = tls;
    this.authentication = authentication;
  }

  /** Returns {@link #UNSECURED} if {@code credentials} is null. */
  public static NodeConnector forCredentials(@Nullable Credentials credentials) throws IOException {
    return credentials == null
        ? UNSECURED
        : new NodeConnector(
            createSocketFactory(ConnectionSecurity.configureClient(credentials.getAuthorities())),
            new AuthenticateRequest(credentials.getName(), credentials.getSecret()));
  }

  /** Authenticates with the certificate in a node's {@code securityDirectory}. */
  public static NodeConnector forNode(Path securityDirectory) throws IOException {
    return new NodeConnector(
        createSocketFactory(SecurityFiles.readDirectory(securityDirectory).configureClient()),
        null);
  }

  public boolean isSecured() {
    return tls != null;
  }

  public NodeClient createClient(HostPort address) {
    return new NodeClient(this, address);
  }

  /** Queries all nodes concurrently. The result omits those that do not answer. */
  public Map<HostPort, NodeStatus> fetchStatuses(Collection<HostPort> addresses) {
    Map<HostPort, NodeStatus> statuses = new ConcurrentHashMap<>();
    ConcurrentTasks.tryForEach(
        addresses, address -> statuses.put(address, createClient(address).fetchStatus(false)));
    return statuses;
  }

  /**
   * Returns the newest plan of the first cluster in {@code addresses}. A node that was stopped,
   * replaced or removed has an outdated topology, so the nodes of the best plan are asked too.
   */
  public BootstrapPlan fetchPlan(Collection<HostPort> addresses, Duration timeout)
      throws IOException {
    Map<HostPort, BootstrapPlan> plans = new ConcurrentHashMap<>();
    ConcurrentTasks.Task<HostPort> query =
        address -> plans.put(address, createClient(address).fetchPlan(timeout));
    List<Exception> failures = ConcurrentTasks.tryForEach(addresses, query);
    BootstrapPlan newest =
        addresses.stream()
            .map(plans::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow(
                () ->
                    new IOException(
                        failures.stream()
                            .map(failure -> String.valueOf(failure.getMessage()))
                            .sorted()
                            .collect(Collectors.joining("; "))));
    Set<HostPort> queriedAddresses = new HashSet<>(addresses);
    while (!plans.isEmpty()) {
      for (BootstrapPlan plan : plans.values()) {
        if (newest.hasSameOrigin(plan)) {
          newest = newest.mergeTopology(plan.topology());
        }
      }
      plans.clear();
      ConcurrentTasks.tryForEach(
          newest.topology().nodes().stream()
              .map(node -> HostPort.parse(node.clientAddress()))
              .filter(queriedAddresses::add)
              .toList(),
          query);
    }
    return newest;
  }

  @Nullable AuthenticateRequest getAuthentication() {
    return authentication;
  }

  /**
   * Returns {@code socket}, which is connected to {@code address}, or a TLS socket on top of it.
   */
  Socket secureSocket(Socket socket, HostPort address) throws IOException {
    if (tls == null) {
      return socket;
    }
    SSLSocket secured = (SSLSocket) tls.createSocket(socket, address.host(), address.port(), true);
    SSLParameters parameters = secured.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secured.setSSLParameters(parameters);
    try {
      secured.startHandshake();
    } catch (SSLException e) {
      throw new IOException(
          "TLS failed; the node may be unsecured, or of another cluster: " + e.getMessage(), e);
    }
    return secured;
  }

  private static SSLSocketFactory createSocketFactory(SslContextBuilder builder)
      throws IOException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build())
        .context()
        .getSocketFactory();
  }
}
