package io.pomelo.peers.rocketmq;

import io.pomelo.bench.checker.ViolationType;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.DriverProducer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.rocketmq.common.message.MessageQueue;
import org.jspecify.annotations.Nullable;

/** Drives any server of RocketMQ's Remoting protocol through the stock client. */
public final class RocketMqDriver implements BrokerDriver {
  static final Set<ViolationType> PERMITTED_VIOLATIONS =
      Set.of(ViolationType.REORDERED, ViolationType.STORED_TWICE);

  private final String nameServers;
  private final RocketMqOptions options;
  private final RocketMqAdmin admin;
  private final Map<String, List<MessageQueue>> queuesByTopic = new ConcurrentHashMap<>();

  /** {@code nameServers} is {@code HOST:PORT[,HOST:PORT...]}. */
  public RocketMqDriver(String nameServers, RocketMqOptions options) {
    if (options.maxPipelinedSends < 1) {
      throw new IllegalArgumentException(
          "--client-window " + options.maxPipelinedSends + " must be at least 1");
    }
    this.nameServers = nameServers;
    this.options = options;
    this.admin = new RocketMqAdmin(nameServers);
  }

  @Override
  public int getGroupCount() {
    return admin.findMasterAddresses().size();
  }

  /**
   * RocketMQ orders only successive synchronous sends: not pipelined ones, timers, or a transaction
   * and the sends after it. A commit that crosses a check-back stores its message twice.
   */
  @Override
  public Set<ViolationType> getToleratedViolations() {
    return options.strict ? Set.of() : PERMITTED_VIOLATIONS;
  }

  @Override
  public void createTopic(TopicSpec topic) {
    queuesByTopic.put(topic.name(), admin.createTopic(topic.name(), topic.queueCount(), null));
  }

  @Override
  public void deleteTopic(String name) {
    queuesByTopic.remove(name);
    admin.deleteTopic(name);
  }

  @Override
  public DriverProducer openProducer(
      String producerGroup, Duration sendTimeout, @Nullable Predicate<String> checkHandler) {
    return new RocketMqProducer(
        nameServers, options, Map.copyOf(queuesByTopic), producerGroup, sendTimeout, checkHandler);
  }

  @Override
  public GroupMember startMember(
      String consumerGroup, List<String> topics, DeliveryHandler handler) {
    List<String> brokerNames = admin.findMasterAddresses().keySet().stream().sorted().toList();
    return new RocketMqMember(nameServers, options, brokerNames, consumerGroup, topics, handler);
  }

  @Override
  public void close() {
    admin.close();
  }
}
