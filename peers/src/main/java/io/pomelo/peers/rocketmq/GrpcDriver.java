package io.pomelo.peers.rocketmq;

import io.pomelo.bench.checker.ViolationType;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.DriverProducer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.apache.rocketmq.client.apis.ClientConfiguration;
import org.jspecify.annotations.Nullable;

/** Drives any server of RocketMQ's gRPC API through the stock Java client. */
public final class GrpcDriver implements BrokerDriver {
  private final RocketMqAdmin admin;
  private final List<String> endpoints;
  private final boolean isStrict;
  private final AtomicInteger clientCount = new AtomicInteger();
  private final Map<String, Integer> queueCountsByTopic = new ConcurrentHashMap<>();
  private final Map<String, List<GrpcMember>> membersByGroup = new ConcurrentHashMap<>();

  /** Both address lists are {@code HOST:PORT[,HOST:PORT...]}. */
  public GrpcDriver(String nameServers, String endpoints, boolean isStrict) {
    this.admin = new RocketMqAdmin(nameServers);
    this.endpoints = List.of(endpoints.split(",", -1));
    this.isStrict = isStrict;
  }

  @Override
  public int getGroupCount() {
    return admin.findMasterAddresses().size();
  }

  @Override
  public Set<ViolationType> getToleratedViolations() {
    return isStrict ? Set.of() : RocketMqDriver.PERMITTED_VIOLATIONS;
  }

  @Override
  public void createTopic(TopicSpec topic) {
    admin.createTopic(topic.name(), topic.queueCount(), "MIXED");
    queueCountsByTopic.put(topic.name(), topic.queueCount());
  }

  @Override
  public void deleteTopic(String name) {
    queueCountsByTopic.remove(name);
    admin.deleteTopic(name);
  }

  @Override
  public DriverProducer openProducer(
      String producerGroup, Duration sendTimeout, @Nullable Predicate<String> checkHandler) {
    return new GrpcProducer(createConfiguration(), queueCountsByTopic.keySet(), checkHandler);
  }

  @Override
  public BrokerDriver.GroupMember startMember(
      String consumerGroup, List<String> topics, DeliveryHandler handler) {
    List<GrpcMember> members =
        membersByGroup.computeIfAbsent(
            consumerGroup,
            _ -> {
              admin.createGroup(consumerGroup, true, Short.MAX_VALUE);
              return new CopyOnWriteArrayList<>();
            });
    int queueCount =
        topics.stream().mapToInt(topic -> queueCountsByTopic.getOrDefault(topic, 0)).sum();
    return new GrpcMember(
        createConfiguration(), consumerGroup, topics, handler, members, queueCount);
  }

  @Override
  public void close() {
    admin.close();
  }

  /** A client prefers its first address, so each gets another rotation. */
  private ClientConfiguration createConfiguration() {
    List<String> addresses = new ArrayList<>(endpoints);
    Collections.rotate(addresses, clientCount.getAndIncrement());
    return ClientConfiguration.newBuilder()
        .setEndpoints(String.join(";", addresses))
        .enableSsl(false)
        .build();
  }
}
