package io.pomelo.grpctests.latest;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.DriverProducer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Opens each producer with the next of several protocols, and each consumer group with its own. */
final class MixedDriver implements BrokerDriver {
  private final Map<String, BrokerDriver> driversByGroupName;
  private final List<BrokerDriver> drivers;
  private final AtomicInteger producerCount = new AtomicInteger();

  /** The first driver creates the topics. Each name is a part of the name of one consumer group. */
  MixedDriver(java.util.SequencedMap<String, BrokerDriver> driversByGroupName) {
    this.driversByGroupName = driversByGroupName;
    drivers = List.copyOf(driversByGroupName.values());
  }

  @Override
  public int getGroupCount() {
    return drivers.getFirst().getGroupCount();
  }

  @Override
  public void createTopic(TopicSpec topic) {
    drivers.forEach(driver -> driver.createTopic(topic));
  }

  @Override
  public void deleteTopic(String name) {
    drivers.getFirst().deleteTopic(name);
  }

  @Override
  public DriverProducer openProducer(
      String producerGroup, Duration sendTimeout, Predicate<String> checkHandler) {
    // The protocols have different transaction ids, so they cannot share a producer group.
    int index = producerCount.getAndIncrement() % drivers.size();
    return drivers.get(index).openProducer(producerGroup + "-" + index, sendTimeout, checkHandler);
  }

  @Override
  public BrokerDriver.GroupMember startMember(
      String consumerGroup, List<String> topics, DeliveryHandler handler) {
    String name =
        driversByGroupName.keySet().stream()
            .filter(consumerGroup::contains)
            .findFirst()
            .orElseThrow();
    return driversByGroupName.get(name).startMember(consumerGroup, topics, handler);
  }

  @Override
  public void close() {
    drivers.forEach(BrokerDriver::close);
  }
}
