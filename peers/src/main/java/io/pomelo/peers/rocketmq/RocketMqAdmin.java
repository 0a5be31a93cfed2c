package io.pomelo.peers.rocketmq;

import static io.pomelo.peers.rocketmq.RocketMqClients.callUnchecked;
import static io.pomelo.peers.rocketmq.RocketMqClients.runUnchecked;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.rocketmq.client.impl.MQClientAPIImpl;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.MixAll;
import org.apache.rocketmq.common.TopicConfig;
import org.apache.rocketmq.common.message.MessageQueue;
import org.apache.rocketmq.common.topic.TopicValidator;
import org.apache.rocketmq.remoting.protocol.subscription.SubscriptionGroupConfig;
import org.jspecify.annotations.Nullable;

/** The administrative requests of the driver and the launcher. Thread-safe. */
public final class RocketMqAdmin implements AutoCloseable {
  private static final long TIMEOUT_MS = 30_000;

  private final DefaultMQProducer client = new DefaultMQProducer("peers-admin");
  private final MQClientAPIImpl api;

  @SuppressWarnings(
      "deprecation") // The alternative, rocketmq-tools, depends on the server modules.
  public RocketMqAdmin(String nameServers) {
    RocketMqClients.configureClient(client, nameServers);
    runUnchecked("start a client of " + nameServers, client::start);
    api = client.getDefaultMQProducerImpl().getMqClientFactory().getMQClientAPIImpl();
  }

  /** Returns the address of each master by broker name, which identifies a broker group. */
  Map<String, String> findMasterAddresses() {
    return callUnchecked(
            "list the brokers of " + client.getNamesrvAddr(),
            () -> api.getBrokerClusterInfo(TIMEOUT_MS))
        .getBrokerAddrTable()
        .values()
        .stream()
        .filter(group -> group.getBrokerAddrs().containsKey(MixAll.MASTER_ID))
        .collect(
            Collectors.toMap(group -> group.getBrokerName(), group -> group.selectBrokerAddr()));
  }

  /** Creates or changes a group of gRPC consumers. */
  public void createGroup(String name, boolean isFifo, int maxRetryCount) {
    SubscriptionGroupConfig config = new SubscriptionGroupConfig();
    config.setGroupName(name);
    config.setConsumeMessageOrderly(isFifo);
    config.setRetryMaxTimes(maxRetryCount);
    for (String master : findMasterAddresses().values()) {
      runUnchecked(
          "create group " + name, () -> api.createSubscriptionGroup(master, config, TIMEOUT_MS));
    }
  }

  /**
   * Divides {@code queueCount} queues among the masters, and returns them once they are routed.
   *
   * @param messageType the type that gRPC producers may send; null for the server's default
   */
  public List<MessageQueue> createTopic(String name, int queueCount, @Nullable String messageType) {
    Collection<String> masters = findMasterAddresses().values();
    for (String master : masters) {
      int queuesPerMaster = queueCount / masters.size();
      TopicConfig config = new TopicConfig(name, queuesPerMaster, queuesPerMaster);
      if (messageType != null) {
        config.setAttributes(Map.of("+message.type", messageType));
      }
      runUnchecked(
          "create topic " + name,
          () ->
              api.createTopic(
                  master, TopicValidator.AUTO_CREATE_TOPIC_KEY_TOPIC, config, TIMEOUT_MS));
    }
    return await("the route of topic " + name)
        .atMost(Duration.ofMillis(TIMEOUT_MS))
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptions()
        .until(() -> client.fetchPublishMessageQueues(name), queues -> queues.size() == queueCount);
  }

  void deleteTopic(String name) {
    runUnchecked(
        "delete topic " + name,
        () -> {
          for (String master : findMasterAddresses().values()) {
            api.deleteTopicInBroker(master, name, TIMEOUT_MS);
          }
          for (String nameServer : api.getNameServerAddressList()) {
            api.deleteTopicInNameServer(nameServer, name, TIMEOUT_MS);
          }
        });
  }

  boolean hasControllerLeader(String controllerAddress) {
    return callUnchecked(
            "query controller " + controllerAddress,
            () -> api.getControllerMetaData(controllerAddress))
        .isLeader();
  }

  int countInSyncReplicas(String controllerAddress) {
    List<String> brokerNames = new ArrayList<>(findMasterAddresses().keySet());
    return callUnchecked(
            "query controller " + controllerAddress,
            () -> api.getInSyncStateData(controllerAddress, brokerNames))
        .getReplicasInfoTable()
        .values()
        .stream()
        .mapToInt(group -> group.getInSyncReplicas().size())
        .sum();
  }

  @Override
  public void close() {
    client.shutdown();
  }
}
