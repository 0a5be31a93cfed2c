package io.pomelo.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.pomelo.client.Credentials;
import io.pomelo.client.PomeloClient;
import io.pomelo.server.admin.ClusterHealth;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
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
  private final Semaphore queryPermits = new Semaphore(MAX_CONCURRENT_QUERIES);

  ConsoleApi(NodeConfig config) {
    this.config = config;
  }

  FullHttpResponse reportHealth(@Nullable Credentials credentials) throws IOException {
    ClusterHealth health = evaluateHealth(fetchView(credentials));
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
          ClusterOverview.fromView(view, evaluateHealth(view), config.nodeId()));
    }
    if (!queryPermits.tryAcquire()) {
      throw new HttpException(
          HttpResponseStatus.TOO_MANY_REQUESTS,
          "the node has reached its limit of " + MAX_CONCURRENT_QUERIES + " concurrent queries");
    }
    try (PomeloClient client =
        PomeloClient.builder()
            .servers(config.clientAddress().toString())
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

  private ClusterHealth evaluateHealth(ClusterView view) {
    return ClusterHealth.evaluateRegions(view, List.of(config.clientAddress()));
  }

  private ClusterView fetchView(@Nullable Credentials credentials) throws IOException {
    return ClusterView.fetchView(
        NodeConnector.forCredentials(credentials), List.of(config.clientAddress()));
  }
}
