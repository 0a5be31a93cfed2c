package io.pomelo.bench.chaos;

import io.netty.channel.EventLoopGroup;
import io.pomelo.bench.driver.DriverProducer;
import io.pomelo.bench.driver.PomeloDriver;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.NettyRuntime;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs each transactional producer in a {@link ClientProcess}, so that it can be killed. */
public class CrashableDriver extends PomeloDriver {
  private static final int CORES_PER_EVENT_LOOP = 5;

  private final EventLoopGroup eventLoops =
      NettyRuntime.createEventLoops(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_EVENT_LOOP));

  /** Weak, because the generator drops a client that it has closed without a notification. */
  private final Map<AutoCloseable, ClientProcess> processes =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** Takes ownership of {@code driver}. */
  public CrashableDriver(PomeloDriver driver) {
    super(driver);
  }

  @Override
  public DriverProducer openProducer(
      String producerGroup, Duration sendTimeout, @Nullable Predicate<String> checkHandler) {
    return checkHandler == null
        ? super.openProducer(producerGroup, sendTimeout, null)
        : openInProcess(
            new NettyRuntime(eventLoops.next(), () -> {}),
            opener -> opener.openProducer(producerGroup, sendTimeout, checkHandler));
  }

  @Override
  public void crashProducer(DriverProducer producer) {
    getProcess(producer).crash();
  }

  @Override
  public void close() {
    super.close();
    NettyRuntime.stopEventLoops(eventLoops);
  }

  /** Returns the process of a producer or a group member. */
  ClientProcess getProcess(AutoCloseable client) {
    return Objects.requireNonNull(processes.get(client));
  }

  /** Makes closing the clients immediate, even if the cluster is unavailable. */
  void crashClients() {
    processes.forEach((_, process) -> process.crash());
  }

  <T extends AutoCloseable> T openInProcess(
      ClientRuntime runtime, Function<PomeloDriver, T> factory) {
    ClientProcess process = new ClientProcess(runtime);
    T client = factory.apply(withClientOptions(builder -> builder.runtime(process)));
    processes.put(client, process);
    return client;
  }
}
