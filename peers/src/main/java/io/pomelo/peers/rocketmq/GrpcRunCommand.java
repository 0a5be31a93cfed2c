package io.pomelo.peers.rocketmq;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.cli.bench.BenchRunCommand;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pomelo bench run} with RocketMQ's gRPC client. */
@Command(
    name = "grpc",
    sortOptions = false,
    description =
        "Run a workload with RocketMQ's gRPC client. Topics and groups are created through the name servers in --server.",
    footer = {
      "%nExample:",
      "  peers grpc plain --server 127.0.0.1:7402,127.0.0.1:7406,127.0.0.1:7410 --rate 5000"
    })
public final class GrpcRunCommand extends BenchRunCommand {
  @Option(
      names = "--endpoints",
      paramLabel = "HOST:PORT,...",
      defaultValue = "${env:GRPC_ENDPOINTS}",
      description = "The gRPC servers (default: GRPC_ENDPOINTS, or else --server).")
  private @Nullable String endpoints;

  @Option(names = "--strict", description = "Fail on reordered and duplicated messages too.")
  private boolean isStrict;

  @Override
  protected BrokerDriver openDriver(String servers) {
    return new GrpcDriver(servers, Objects.requireNonNullElse(endpoints, servers), isStrict);
  }
}
