package io.pomelo.bench.chaos;

import io.pomelo.bench.driver.DriverProducer;
import io.pomelo.bench.driver.PomeloDriver;
import io.pomelo.client.runtime.NettyRuntime;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs each producer and each consumer in a {@link ClientProcess} with a thread of its own. */
final class ChaosDriver extends CrashableDriver {
  ChaosDriver(String servers) {
    super(new PomeloDriver(servers));
  }

  /** Keeps the topic for the storage verification. The whole cluster is deleted after that. */
  @Override
  public void deleteTopic(String name) {}

  @Override
  public DriverProducer openProducer(
      String producerGroup, Duration sendTimeout, @Nullable Predicate<String> checkHandler) {
    return openInProcess(
        new NettyRuntime(),
        opener -> opener.openProducer(producerGroup, sendTimeout, checkHandler));
  }

  @Override
  public GroupMember startMember(
      String consumerGroup, List<String> topics, DeliveryHandler handler) {
    return openInProcess(
        new NettyRuntime(), opener -> opener.startMember(consumerGroup, topics, handler));
  }
}
