package io.pomelo.server.layout;

import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * The HAProxy configuration that serves the nodes' stable RocketMQ addresses. A stock client
 * repeats a failed pull at the same address, after 1 to 3 s, so the checks have 1.5 s to close the
 * connections of a failed node. See journal/stable-addresses.md.
 */
final class HaproxyConfig {
  private static final int CHECK_INTERVAL_MS = 200;
  private static final int SILENCE_LIMIT_MS = 1000;

  private HaproxyConfig() {}

  /** Formats the file for {@code nodes}, which have stable addresses. */
  static String formatFile(List<NodeConfig> nodes) {
    // HAProxy gives a check's TLS handshake only one interval, so more such checks must fail.
    boolean isSecured = nodes.stream().anyMatch(node -> node.security().directory() != null);
    int timeoutMs = isSecured ? CHECK_INTERVAL_MS : SILENCE_LIMIT_MS / 2;
    StringBuilder text =
        new StringBuilder(
            """
      # Written by pomelo from the nodes' configuration files. Reload HAProxy when it changes.

      global
        # After a reload, the previous process checks no node, so it must keep no connection.
        hard-stop-after 1s

      defaults
        mode tcp
        timeout connect 1s
        timeout client 1h
        timeout server 1h
        # The checks fail a node that has been silent for 1 s, within 1.3 s.
        timeout check %dms
        default-server check inter %dms fastinter 5ms fall %d rise 1 init-addr last,libc,none
        # A client learns of a failure only if its connection is closed.
        default-server on-marked-down shutdown-sessions
        retries 2
        option redispatch 1
      """
                .formatted(timeoutMs, CHECK_INTERVAL_MS, SILENCE_LIMIT_MS / timeoutMs));
    nodes.forEach(node -> appendListener(text, node, nodes));
    return text.toString();
  }

  private static void appendListener(StringBuilder text, NodeConfig owner, List<NodeConfig> nodes) {
    HostPort address = Objects.requireNonNull(owner.findStableAddress());
    text.append(
        """

        listen node-%d
          bind %s
          option httpchk
          http-check send meth GET uri /proxyz?node=%d hdr Host localhost
          http-check disable-on-404
        """
            .formatted(owner.nodeId(), formatBinding(address), owner.nodeId()));
    // All members of a consumer group must reach the same node at one address, or they would
    // disagree about the group's members.
    appendServer(text, owner, "on-marked-up shutdown-backup-sessions");
    // A spare can join any group, and so can the node that it has replaced. The health check says
    // whether a node is in the owner's group.
    boolean hasSpares = nodes.stream().anyMatch(NodeConfig::isSpare);
    nodes.stream()
        .filter(node -> node.nodeId() != owner.nodeId())
        .filter(node -> hasSpares || node.groupId() == owner.groupId())
        .sorted(Comparator.comparingInt(node -> node.nodeId() > owner.nodeId() ? 0 : 1))
        .forEach(node -> appendServer(text, node, formatBackupOptions(node, owner)));
  }

  /** Most checks across groups always fail, and their number is quadratic in the node count. */
  private static String formatBackupOptions(NodeConfig node, NodeConfig owner) {
    if (node.isSpare() || owner.isSpare()) {
      return "backup downinter 1s";
    }
    return node.groupId() == owner.groupId() ? "backup" : "backup downinter 5s";
  }

  /** The proxy's name may be that of several machines, or of an address that moves between them. */
  private static String formatBinding(HostPort address) {
    if (HostPort.isLoopback(address.host())) {
      return address.toString();
    }
    return (address.host().contains(":") ? "[::]:" : "*:") + address.port();
  }

  /** A check sends no secret and reads only a status, so it needs no certificate of the cluster. */
  private static void appendServer(StringBuilder text, NodeConfig node, String options) {
    text.append(
        "  server node-%d %s port %d%s %s\n"
            .formatted(
                node.nodeId(),
                node.rocketMqAddress(),
                Objects.requireNonNull(node.httpAddress()).port(),
                node.security().directory() == null ? "" : " check-ssl verify none",
                options));
  }
}
