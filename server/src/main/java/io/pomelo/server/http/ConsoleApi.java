package io.pomelo.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.pomelo.client.Credentials;
import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.ReplicaSummary;
import io.pomelo.server.admin.ClusterHealth;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.NodeClient;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.admin.StandbyLookup;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries over the whole cluster, as an ordinary client with the caller's credentials, whose
 * permissions the brokers enforce. Each query has a client of its own: closing it ends a search
 * that has timed out, and a node keeps nothing once the console is closed.
 */
final class ConsoleApi {
  /** Bounds the memory and the load on leaders, however many consoles are open. */
  private static final int MAX_CONCURRENT_QUERIES = 8;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** A JSON array of the broker groups whose data a result lacks. */
  private static final String MISSING_GROUPS_HEADER = "pomelo-missing-groups";

  private final NodeConfig config;
  private final List<HostPort> ownAddresses;
  private final Semaphore queryPermits = new Semaphore(MAX_CONCURRENT_QUERIES);

  ConsoleApi(NodeConfig config) {
    this.config = config;
    ownAddresses = List.of(config.clientAddress());
  }

  FullHttpResponse reportHealth(@Nullable Credentials credentials) throws IOException {
    ClusterHealth health = ClusterHealth.evaluateRegions(fetchView(credentials), ownAddresses);
    return HttpResponses.createJson(health)
        .setStatus(
            health.healthy() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE);
  }

  FullHttpResponse runQuery(
      String name, QueryParameters parameters, @Nullable Credentials credentials)
      throws IOException {
    // The overview needs no leader, so it must not compete with queries that wait for one.
    if (name.equals("overview")) {
      ClusterView view = fetchView(credentials);
      return HttpResponses.createJson(
          ClusterOverview.fromViews(view, StandbyLookup.fetchRegions(view, ownAddresses), config));
    }
    if (!queryPermits.tryAcquire()) {
      throw new HttpException(
          HttpResponseStatus.TOO_MANY_REQUESTS,
          "the node has reached its limit of " + MAX_CONCURRENT_QUERIES + " concurrent queries");
    }
    try (PomeloClient client =
        PomeloClient.builder()
            .servers(fetchServers(credentials))
            .credentials(credentials)
            .requestTimeout(REQUEST_TIMEOUT)
            .build()) {
      if (name.equals("moves")) {
        return HttpResponses.createJson(client.newAdminClient().getGrowth().describeGrowth());
      }
      ConsoleQuery query = new ConsoleQuery(client.newAdminClient(), parameters);
      FullHttpResponse response = HttpResponses.createJson(query.fetchResult(name));
      response.headers().set(MISSING_GROUPS_HEADER, query.listMissingGroupIds().toString());
      return response;
    } finally {
      queryPermits.release();
    }
  }

  /**
   * Returns the addresses from which a client gets the metadata. A spare has none, and that of a
   * replaced or rebuilding node is outdated, so those name the primary region's members. A standby
   * adds itself, because it may be fenced, but may also be all that is left.
   */
  private String[] fetchServers(@Nullable Credentials credentials) throws IOException {
    NodeClient node =
        NodeConnector.forCredentials(credentials).createClient(config.clientAddress());
    ReplicaSummary replica = node.fetchStatus(/* includePlan= */ false).broker();
    NodeRole role = replica == null ? NodeRole.SPARE : replica.role();
    boolean isServing =
        replica != null
            && replica.leaderId() >= 0
            && (role == NodeRole.LEADER || role == NodeRole.FOLLOWER);
    List<String> servers = new ArrayList<>();
    if (isServing || role == NodeRole.STANDBY) {
      servers.add(config.clientAddress().toString());
    }
    if (!isServing) {
      node.fetchPlan(NodeClient.STATUS_TIMEOUT)
          .topology()
          .listBrokerNodes()
          .forEach(member -> servers.add(member.clientAddress()));
    }
    return servers.stream().distinct().toArray(String[]::new);
  }

  private ClusterView fetchView(@Nullable Credentials credentials) throws IOException {
    return ClusterView.fetchView(NodeConnector.forCredentials(credentials), ownAddresses);
  }
}
