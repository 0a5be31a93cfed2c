package io.pomelo.peers.kafka;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.cli.bench.BenchRunCommand;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pomelo bench run} with the Kafka driver. */
@Command(
    name = "kafka",
    sortOptions = false,
    description =
        "Run a workload without transactions or timers against the Kafka brokers in --server.",
    footer = {
      "%nExample:",
      "  peers kafka plain --server 127.0.0.1:9092 --rate 50000 --producer linger.ms=2"
    })
public final class KafkaRunCommand extends BenchRunCommand {
  @Option(
      names = "--producer",
      paramLabel = "KEY=VALUE",
      description = "A producer property; repeatable.")
  private Map<String, String> producerProperties = new LinkedHashMap<>();

  @Option(
      names = "--consumer",
      paramLabel = "KEY=VALUE",
      description = "A consumer property; repeatable.")
  private Map<String, String> consumerProperties = new LinkedHashMap<>();

  @Override
  protected BrokerDriver openDriver(String servers) {
    return new KafkaDriver(servers, producerProperties, consumerProperties);
  }
}
