package io.pomelo.simulation.scenario;

import io.pomelo.client.AdminClient;
import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Subscriber;
import io.pomelo.simulation.stock.RemotingPorts;
import io.pomelo.simulation.stock.StockConsumer;
import java.util.List;
import java.util.stream.IntStream;

/** A topic of numbered messages, in a new cluster whose nodes run the Remoting adapter. */
final class RemotingTopic {
  static final String NAME = "numbers";

  final Scenario scenario;
  final ScriptedTopic topic;
  final AdminClient admin;
  private int messageCount;

  /** The topic has one queue in each broker group. */
  RemotingTopic(long seed, int groupCount) {
    scenario = Scenario.startWithSeed(seed, FormatVersion.CURRENT, groupCount);
    scenario.workload.stopSending();
    scenario.changeSetting(ClusterSetting.SPLIT_DELAY, "0s");
    scenario.cluster.addObserver(new RemotingPorts(scenario.cluster));
    topic = new ScriptedTopic(scenario, NAME, groupCount);
    admin = topic.sender.client.newAdminClient();
    scenario.runForMs(3000);
  }

  static Subscriber createSubscriber(String group, ConsumerKind kind) {
    return new Subscriber(group, kind, NAME, BrokerNames.formatName(0));
  }

  int getMessageCount() {
    return messageCount;
  }

  /** Each message has its own key. */
  void sendMessages(int count) {
    sendMessages(
        IntStream.range(messageCount, messageCount + count)
            .mapToObj(number -> "key-" + number)
            .toList());
  }

  void sendMessages(List<String> keys) {
    topic.sendMessages(
        keys.stream()
            .map(
                key ->
                    topic.buildMessage(StockConsumer.formatBody(messageCount++)).key(key).build())
            .toList());
  }

  /** Returns once all adapters know the new queues. */
  void raiseQueueCount(int queueCount) {
    scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync(NAME, queueCount));
    scenario.runForMs(5000);
  }

  /** Only the heartbeats at a leader make a split wait for {@code split-delay}. */
  ScriptedRemotingClient connectToLeader() {
    return new ScriptedRemotingClient(scenario, topic.sender, scenario.awaitLeader());
  }

  ScriptedRemotingClient connectToNode(int groupId, int nodeIndex) {
    Machine node = scenario.cluster.getBrokerGroups().get(groupId).getMachines().get(nodeIndex);
    return new ScriptedRemotingClient(scenario, topic.sender, node);
  }
}
