package io.pomelo.peers.rocketmq;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.cli.bench.BenchRunCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code pomelo bench run} with the RocketMQ driver. */
@Command(
    name = "rocketmq",
    sortOptions = false,
    description = "Run a workload with RocketMQ's client against the name servers in --server.",
    footer = {
      "%nExample:",
      "  peers rocketmq plain --server 127.0.0.1:9876 --rate 40000 --batch-delay 5ms"
    })
public final class RocketMqRunCommand extends BenchRunCommand {
  @Mixin private final RocketMqOptions clientOptions = new RocketMqOptions();

  @Override
  protected BrokerDriver openDriver(String servers) {
    return new RocketMqDriver(servers, clientOptions);
  }
}
