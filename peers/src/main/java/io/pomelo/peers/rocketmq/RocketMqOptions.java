package io.pomelo.peers.rocketmq;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The settings of the RocketMQ clients, as a mixin. A new instance has the defaults. */
public final class RocketMqOptions {
  @Option(
      names = "--batch-delay",
      paramLabel = "D",
      description = "Turns on the producers' automatic batching with this delay (default: off).")
  Duration batchDelay = Duration.ZERO;

  @Option(
      names = "--client-window",
      paramLabel = "N",
      description = "Unacknowledged pipelined sends of each producer (default: 1024).")
  int maxPipelinedSends = 1024;

  @Option(
      names = "--pull-interval",
      paramLabel = "D",
      description = "Pause after each pull of a queue, which makes pulls larger (default: 0s).")
  Duration pullInterval = Duration.ZERO;

  @Option(
      names = "--consumer-threads",
      paramLabel = "N",
      description = "Handler threads of each consumer (default: 32).")
  int consumerThreadCount = 32;

  @Option(
      names = "--route-refresh",
      paramLabel = "D",
      description = "Interval of each client's name server queries (default: 30s).")
  Duration routeRefreshInterval = Duration.ofSeconds(30);

  @Option(
      names = "--strict",
      description = "Fail on reordered and duplicated messages too, which RocketMQ permits.")
  boolean strict;

  public RocketMqOptions setRouteRefreshInterval(Duration interval) {
    routeRefreshInterval = interval;
    return this;
  }

  /** Makes every violation fail the run. */
  public RocketMqOptions enableStrictChecks() {
    strict = true;
    return this;
  }
}
