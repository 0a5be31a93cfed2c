package io.pomelo.connector.cluster;

import io.pomelo.protocol.node.ClientHosts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Adapts a broker group's addresses to the nodes that one client host can reach. A stock client
 * sends only to the master of its route, and any node forwards to the leader, so another master is
 * its relay. See journal/rocketmq-overload.md.
 */
final class MasterSelector {
  /**
   * The time that a host gets to connect to its master: its connect timeout, and a report's age.
   */
  private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(3500);

  /** Four times the default interval of route queries. */
  private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final int MAX_LINK_COUNT = 1 << 16;

  private record Link(long hostId, String nodeAddress) {}

  private record Attempt(long deadlineNanos, long lastQueryNanos) {}

  /** The links on which a node has not received data from the host, least recently used first. */
  private final SequencedMap<Link, Attempt> attempts = new LinkedHashMap<>();

  /**
   * Returns the addresses of the host's route, by broker id.
   *
   * <p>The master takes the id of each unreachable node, because pull responses suggest ids without
   * knowing the host. That node moves to an id that is never suggested. Consumers keep sending
   * heartbeats there, which shows when it is reachable again.
   *
   * @param addresses the group's nodes, the leader first
   * @param hostsByAddress lacks the nodes that do not report their hosts, which count as reachable
   */
  List<String> orderAddresses(
      long hostId, List<String> addresses, Map<String, ClientHosts> hostsByAddress, long nowNanos) {
    removeOldAttempts(nowNanos);
    String master = null;
    List<String> unreachable = new ArrayList<>();
    for (String address : addresses) {
      if (!isReachable(
          new Link(hostId, address), hostsByAddress.get(address), master == null, nowNanos)) {
        unreachable.add(address);
      } else if (master == null) {
        master = address;
      }
    }
    // Without any reachable node, the client is idle, or has another address at those nodes.
    if (master == null) {
      return addresses;
    }
    List<String> route = new ArrayList<>();
    for (String address : addresses) {
      route.add(unreachable.contains(address) ? master : address);
    }
    route.addAll(unreachable);
    return route;
  }

  /** A producer connects only to its master, so only that node's timeout starts. */
  private boolean isReachable(
      Link link, @Nullable ClientHosts hosts, boolean isMaster, long nowNanos) {
    Attempt attempt = attempts.remove(link);
    if (hosts == null || hosts.responsiveIds().contains(link.hostId())) {
      return true;
    }
    long deadlineNanos;
    if (hosts.silentIds().contains(link.hostId())) {
      deadlineNanos = nowNanos;
    } else if (attempt != null) {
      deadlineNanos = attempt.deadlineNanos();
    } else if (isMaster) {
      deadlineNanos = nowNanos + CONNECT_TIMEOUT_NANOS;
    } else {
      return true;
    }
    attempts.put(link, new Attempt(deadlineNanos, nowNanos));
    return nowNanos - deadlineNanos < 0;
  }

  private void removeOldAttempts(long nowNanos) {
    while (attempts.size() > MAX_LINK_COUNT
        || (!attempts.isEmpty()
            && nowNanos - attempts.firstEntry().getValue().lastQueryNanos() > MAX_IDLE_NANOS)) {
      attempts.pollFirstEntry();
    }
  }
}
