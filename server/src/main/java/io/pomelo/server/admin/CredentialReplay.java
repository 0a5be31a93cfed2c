package io.pomelo.server.admin;

import io.pomelo.client.CredentialAdmin;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.protocol.security.NodeCredentialTables;
import io.pomelo.protocol.security.StoredCredential;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.ConcurrentTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Repeats the changes of credentials that a fenced region acknowledged and did not ship. */
public final class CredentialReplay {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(15);
  private static final Comparator<CredentialTable> BY_VERSION =
      Comparator.comparingLong(CredentialTable::version);

  private CredentialReplay() {}

  /**
   * Call it while the fenced groups have leaders, which have applied all changes.
   *
   * @param listener receives a line for each change, and for each that cannot be repeated
   */
  public static void replayChanges(
      RegionView view, CredentialAdmin admin, Consumer<String> listener) throws IOException {
    if (!view.connector().isSecured()) {
      return;
    }
    List<NodeCredentialTables> fencedNodes = fetchTables(view, view.plan().getStandby());
    List<NodeCredentialTables> primaryNodes = fetchTables(view, view.plan().getPrimary());
    if (fencedNodes.isEmpty() || primaryNodes.isEmpty()) {
      listener.accept(
          "warning: nodes of release 0.4.0 cannot compare the regions' credentials; repeat the old primary's last changes of credentials yourself");
      return;
    }
    CredentialTable fenced = findNewest(fencedNodes, NodeCredentialTables::applied).orElseThrow();
    CredentialTable primary = findNewest(primaryNodes, NodeCredentialTables::applied).orElseThrow();
    // After a failover back, both regions have taken over, and the first began from shared changes.
    CredentialTable base =
        Stream.of(fencedNodes, primaryNodes)
            .flatMap(nodes -> findNewest(nodes, NodeCredentialTables::atFailover).stream())
            .min(BY_VERSION)
            .orElse(primary.version() < view.plan().fenceTerm() ? primary : null);
    if (base == null) {
      reportDifferences(fenced, primary, listener);
    } else if (fenced.version() > base.version()) {
      new CredentialMerge(admin, listener).mergeTables(base, fenced, primary);
    }
  }

  private static void reportDifferences(
      CredentialTable fenced, CredentialTable primary, Consumer<String> listener) {
    List<StoredCredential> shared = primary.restrictTo(fenced).credentials();
    List<String> names =
        primary.credentials().stream()
            .filter(credential -> !shared.contains(credential))
            .map(StoredCredential::name)
            .toList();
    if (!names.isEmpty()) {
      listener.accept(
          "warning: the credentials %s have rights that the old primary lacks, and no node knows which region changed them; delete, revoke or retire those that the failover has revived"
              .formatted(names));
    }
  }

  private static Optional<CredentialTable> findNewest(
      List<NodeCredentialTables> nodes,
      Function<NodeCredentialTables, @Nullable CredentialTable> selector) {
    return nodes.stream().flatMap(node -> Stream.ofNullable(selector.apply(node))).max(BY_VERSION);
  }

  /** Asks the nodes that have answered the view, and omits those of release 0.4.0. */
  private static List<NodeCredentialTables> fetchTables(RegionView view, Region region)
      throws IOException {
    List<HostPort> addresses =
        RegionView.listGroupIds(region).stream()
            .flatMap(groupId -> view.listMembers(region, groupId).stream())
            .map(RegionView.Member::getAddress)
            .toList();
    if (addresses.isEmpty()) {
      throw new IOException("no node of a region answers; start them, and repeat the command");
    }
    List<NodeCredentialTables> tables = new CopyOnWriteArrayList<>();
    ConcurrentTasks.runForEach(
        addresses,
        address -> {
          try {
            tables.add(
                NodeCredentialTables.decode(
                    view.connector()
                        .createClient(address)
                        .sendRequest(FrameType.READ_CREDENTIALS, Encodable.EMPTY, READ_TIMEOUT)));
          } catch (IOException e) {
            if (!(e.getCause() instanceof PomeloException refusal
                && refusal.getErrorCode() == ErrorCode.UNSUPPORTED_REQUEST)) {
              throw e;
            }
          }
        });
    return tables;
  }
}
