package io.pomelo.connector.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.node.ClientHosts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MasterSelectorTest {
  private static final long HOST_ID = 1;
  private static final long OTHER_HOST_ID = 2;

  private final MasterSelector selector = new MasterSelector();
  private final Map<String, ClientHosts> hosts =
      new HashMap<>(Map.of("a", ClientHosts.NONE, "b", ClientHosts.NONE, "c", ClientHosts.NONE));

  @Test
  void onlyTheSilentHostLeavesTheLeaderUntilItsDataArrivesAgain() {
    hosts.put("a", new ClientHosts(Set.of(OTHER_HOST_ID), Set.of(HOST_ID)));
    assertThat(queryRoute(HOST_ID, 0)).containsExactly("b", "b", "c", "a");
    assertThat(queryRoute(OTHER_HOST_ID, 0)).containsExactly("a", "b", "c");

    // The leader has closed the connection.
    hosts.put("a", ClientHosts.NONE);
    connectHost("b");
    assertThat(queryRoute(HOST_ID, 60)).startsWith("b");

    connectHost("a");
    assertThat(queryRoute(HOST_ID, 61)).containsExactly("a", "b", "c");
  }

  @Test
  void hostThatStartsDuringAPartitionTriesEachNode() {
    assertThat(queryRoute(HOST_ID, 0)).startsWith("a");
    assertThat(queryRoute(HOST_ID, 3)).startsWith("a");
    assertThat(queryRoute(HOST_ID, 4)).startsWith("b");
    assertThat(queryRoute(HOST_ID, 8)).startsWith("c");
    connectHost("c");
    assertThat(queryRoute(HOST_ID, 60)).containsExactly("c", "c", "c", "a", "b");
  }

  @Test
  void hostThatNoNodeSeesEndsAtTheLeader() {
    for (int seconds = 0; seconds < 12; seconds++) {
      queryRoute(HOST_ID, seconds);
    }
    assertThat(queryRoute(HOST_ID, 12)).containsExactly("a", "b", "c");
    assertThat(queryRoute(HOST_ID, 100)).containsExactly("a", "b", "c");
  }

  @Test
  void leaderOfAnOlderReleaseStaysTheMaster() {
    hosts.remove("a");
    connectHost("b");
    queryRoute(HOST_ID, 0);
    assertThat(queryRoute(HOST_ID, 10)).containsExactly("a", "b", "c");
  }

  private void connectHost(String address) {
    hosts.put(address, new ClientHosts(Set.of(HOST_ID), Set.of()));
  }

  private List<String> queryRoute(long hostId, int seconds) {
    return selector.orderAddresses(
        hostId, List.of("a", "b", "c"), hosts, TimeUnit.SECONDS.toNanos(seconds));
  }
}
