package io.pomelo.bench.chaos;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.DriverProducer;
import io.pomelo.bench.driver.PomeloDriver;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs each producer and each consumer of a {@link PomeloDriver} in a {@link ClientProcess}. */
final class ChaosDriver implements BrokerDriver {
  private final PomeloDriver driver;

  /** Weak, because the generator drops a client that it has closed without a notification. */
  private final Map<AutoCloseable, ClientProcess> processes =
      Collections.synchronizedMap(new WeakHashMap<>());

  ChaosDriver(String servers) {
    driver = new PomeloDriver(servers);
  }

  /** Returns the process of a producer or a group member. */
  ClientProcess getProcess(AutoCloseable client) {
    return Objects.requireNonNull(processes.get(client));
  }

  /** Makes closing the clients immediate, even if the cluster is unavailable. */
  void crashClients() {
    processes.forEach((_, process) -> process.crash());
  }

  @Override
  public int getGroupCount() {
    return driver.getGroupCount();
  }

  @Override
  public void createTopic(TopicSpec topic) {
    driver.createTopic(topic);
  }

  /** Keeps the topic for the storage verification. The whole cluster is deleted after that. */
  @Override
  public void deleteTopic(String name) {}

  @Override
  public DriverProducer openProducer(
      String producerGroup, Duration sendTimeout, @Nullable Predicate<String> checkHandler) {
    return openInProcess(opener -> opener.openProducer(producerGroup, sendTimeout, checkHandler));
  }

  @Override
  public GroupMember startMember(
      String consumerGroup, List<String> topics, DeliveryHandler handler) {
    return openInProcess(opener -> opener.startMember(consumerGroup, topics, handler));
  }

  @Override
  public void close() {
    driver.close();
  }

  private <T extends AutoCloseable> T openInProcess(Function<PomeloDriver, T> factory) {
    ClientProcess process = new ClientProcess();
    T client = factory.apply(driver.withClientOptions(builder -> builder.runtime(process)));
    processes.put(client, process);
    return client;
  }
}
