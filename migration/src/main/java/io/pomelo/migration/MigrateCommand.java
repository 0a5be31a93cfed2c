package io.pomelo.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.InputStreamReader;
import java.io.Reader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.apache.rocketmq.client.exception.MQClientException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Leads an operator through the steps of docs/operators/migration.md. */
@Command(
    name = "migrate-from-rocketmq",
    sortOptions = false,
    description = "Move topics with their offsets and pending timers from RocketMQ to Pomelo.",
    footer =
        "%nSOURCE_ACCESS_KEY, SOURCE_SECRET_KEY, TARGET_ACCESS_KEY and TARGET_SECRET_KEY hold credentials.")
public final class MigrateCommand implements Callable<Integer> {
  private static final Duration CAUGHT_UP_ROUND = Duration.ofSeconds(3);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(200);

  private final Confirmations confirmations;
  private final Consumer<String> output;

  @Option(
      names = "--source",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "RocketMQ's name servers.")
  private String sourceAddresses = "";

  @Option(
      names = "--target",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "The RocketMQ ports of Pomelo nodes.")
  private String targetAddresses = "";

  @Option(names = "--source-tls", description = "Connect to RocketMQ with TLS.")
  private boolean sourceUsesTls;

  @Option(names = "--target-tls", description = "Connect to Pomelo with TLS.")
  private boolean targetUsesTls;

  @Option(
      names = "--enable-disabled-groups",
      description = "Let the consumer groups that have consumeEnable=false consume on Pomelo.")
  private boolean enablesDisabledGroups;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean isHelpRequested;

  @Parameters(arity = "1..*", paramLabel = "TOPIC", description = "The topics to move.")
  private List<String> topics = new ArrayList<>();

  /** {@code input} supplies the operator's confirmations, and {@code output} receives lines. */
  public MigrateCommand(Reader input, Consumer<String> output) {
    confirmations = new Confirmations(input);
    this.output = output;
  }

  public static void main(String[] arguments) {
    // RocketMQ's client gives Netty no host name, so a check of it would refuse every certificate.
    System.setProperty("io.netty.handler.ssl.defaultEndpointVerificationAlgorithm", "NONE");
    System.exit(
        new MigrateCommand(new InputStreamReader(System.in, UTF_8), System.err::println)
            .runCommand(arguments));
  }

  /** Returns the exit code. */
  public int runCommand(String... arguments) {
    return new CommandLine(this).execute(arguments);
  }

  @Override
  public Integer call() throws MQClientException, InterruptedException {
    confirmations.startReading();
    try (RemoteCluster source = new RemoteCluster(sourceAddresses, "SOURCE", sourceUsesTls);
        RemoteCluster target = new RemoteCluster(targetAddresses, "TARGET", targetUsesTls)) {
      Migration migration = new Migration(source, target, topics, enablesDisabledGroups);
      copyBacklog(migration);
      copyUntilConfirmed(migration, "Stop the producers and then the consumers, and press Enter.");
      output.accept(migration.switchClusters());
      copyUntilConfirmed(
          migration,
          "Start the applications on Pomelo. Press Enter when RocketMQ has no open transaction left.");
      copyUntilTransactionsAreDecided(migration);
      migration.finishMigration();
      output.accept("The migration is complete.");
      return ExitCode.OK;
    } catch (MigrationException e) {
      output.accept("error: " + e.getMessage());
      return ExitCode.SOFTWARE;
    }
  }

  /** Returns once a round is short, or no shorter than the one before it. */
  private void copyBacklog(Migration migration) {
    long roundNanos = Long.MAX_VALUE;
    long previousNanos;
    do {
      previousNanos = roundNanos;
      long startNanos = System.nanoTime();
      output.accept("Copied " + migration.copyMessages() + " messages.");
      roundNanos = System.nanoTime() - startNanos;
    } while (roundNanos > CAUGHT_UP_ROUND.toNanos() && roundNanos < previousNanos);
  }

  private void copyUntilTransactionsAreDecided(Migration migration) throws InterruptedException {
    long reportedCount = 0;
    for (long count; (count = migration.countUndecidedTransactions()) > 0; reportedCount = count) {
      if (count != reportedCount) {
        output.accept("Waiting for " + count + " undecided transactions in RocketMQ.");
      }
      migration.copyMessages();
      Thread.sleep(ROUND_INTERVAL);
    }
  }

  private void copyUntilConfirmed(Migration migration, String prompt) throws InterruptedException {
    confirmations.discardEarlyLines();
    output.accept(prompt);
    while (!confirmations.pollLine()) {
      migration.copyMessages();
      Thread.sleep(ROUND_INTERVAL);
    }
  }
}
