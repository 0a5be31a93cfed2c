package io.pomelo.rocketmq.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.rocketmq.remoting.ConnectionBudgets;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CheckBalancerTest {
  private static final String GROUP = "checkout";

  private final ManualRuntime runtime = new ManualRuntime(1);
  private final CheckBalancer balancer = new CheckBalancer(runtime);
  private final List<RemotingConnection> members = List.of(openConnection(), openConnection());

  @Test
  void memberThatDroppedACheckIsAvoidedUntilItsCountExpires() {
    RemotingConnection silent = balancer.selectMember(GROUP, members);
    assertThat(answerChecks()).doesNotContain(silent);

    runtime.advanceMs(2 * CheckBalancer.COUNT_RETENTION.toMillis());
    assertThat(answerChecks()).hasSameElementsAs(members);
  }

  /** Returns the members that were selected. */
  private Set<RemotingConnection> answerChecks() {
    Set<RemotingConnection> selectedMembers = new HashSet<>();
    for (int i = 0; i < 100; i++) {
      RemotingConnection member = balancer.selectMember(GROUP, members);
      balancer.recordAnswer(GROUP, member);
      selectedMembers.add(member);
    }
    return selectedMembers;
  }

  private static RemotingConnection openConnection() {
    return RemotingConnection.serveChannel(
        new EmbeddedChannel(), null, new ConnectionBudgets(1 << 20), new RequestDispatcher());
  }
}
