package io.pomelo.peers;

import io.pomelo.cli.PomeloCommand;
import io.pomelo.peers.kafka.KafkaRunCommand;
import io.pomelo.peers.rocketmq.GrpcRunCommand;
import io.pomelo.peers.rocketmq.RocketMqRunCommand;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/peers}. */
@Command(
    name = "peers",
    description = "Measure RocketMQ and Kafka with Pomelo's load generator and checker.",
    subcommands = {
      PeerClusterCommand.class,
      RocketMqRunCommand.class,
      GrpcRunCommand.class,
      KafkaRunCommand.class
    })
public final class PeersCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  private PeersCommand() {}

  public static void main(String[] arguments) {
    System.exit(executeCommand(arguments));
  }

  private static int executeCommand(String... arguments) {
    return PomeloCommand.createCommandLine(new PeersCommand()).execute(arguments);
  }

  @Command(
      name = "series",
      description =
          "Run several workloads in one JVM, which keeps its compiled code. The exit code is the highest of all runs.",
      footer = {"%nExample:", "  peers series 'kafka plain --duration 10s --rate '{50000,100000}"})
  int runSeries(
      @Parameters(
              arity = "1..*",
              paramLabel = "RUN",
              description = "The arguments of one run, separated by spaces.")
          List<String> runs) {
    int exitCode = 0;
    for (String run : runs) {
      System.err.println("peers " + run);
      exitCode = Math.max(exitCode, executeCommand(run.strip().split("\\s+", -1)));
    }
    return exitCode;
  }
}
