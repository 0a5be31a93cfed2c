package io.pomelo.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.server.support.Failures;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The entry point of {@code bin/simulate}. */
@Command(
    name = "bin/simulate",
    sortOptions = false,
    showDefaultValues = true,
    description = "Runs seeds of the deterministic simulator. Exits with 1 if a seed fails.")
public final class SimulateCommand implements Callable<Integer> {
  @Option(names = "--first-seed", paramLabel = "SEED", description = "The first seed of the range.")
  private long firstSeed;

  @Option(
      names = "--seed-count",
      paramLabel = "N",
      description = "The number of consecutive seeds.")
  private long seedCount = 100;

  @Option(
      names = "--thread-count",
      paramLabel = "N",
      description = "The number of seeds that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Also writes the report to this file, as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--trace",
      description =
          "Prints settings, faults, log statements and stack traces, and uses one thread.")
  private boolean isTraced;

  @Option(
      names = "--growth",
      description = "Also splits queues, and adds and removes groups, during the faults.")
  private boolean hasGrowth;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean isHelpRequested;

  private final PrintWriter output;

  private SimulateCommand(PrintWriter output) {
    this.output = output;
  }

  public static void main(String[] arguments) {
    System.exit(
        runCommand(
            new PrintWriter(System.out, true, UTF_8),
            new PrintWriter(System.err, true, UTF_8),
            arguments));
  }

  static int runCommand(PrintWriter output, PrintWriter errorOutput, String... arguments) {
    return new CommandLine(new SimulateCommand(output))
        .setOut(output)
        .setErr(errorOutput)
        .setExecutionExceptionHandler(
            (failure, _, _) -> {
              errorOutput.println(Failures.describeFailure(failure));
              return CommandLine.ExitCode.USAGE;
            })
        .execute(arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkPositive("--seed-count", seedCount);
    checkPositive("--thread-count", threadCount);
    SweepReport report = new SweepReport(firstSeed);
    // An unwritable path must fail at once, and an interrupted sweep must leave no valid report.
    writeReport("");
    SeedSweep.runSeeds(
        firstSeed,
        seedCount,
        isTraced ? 1 : threadCount,
        seed -> Simulation.runSeed(seed, hasGrowth, isTraced ? output : null),
        result -> {
          report.addResult(result);
          printFailure(result);
        });
    report.printTables(output);
    writeReport(
        new JsonMapper().writerWithDefaultPrettyPrinter().writeValueAsString(report.toDocument())
            + "\n");
    return report.listFailures().isEmpty() ? 0 : 1;
  }

  private void printFailure(SeedResult result) {
    Throwable failure = result.failure();
    if (failure != null) {
      output.println(result.describeFailure());
      if (isTraced) {
        failure.printStackTrace(output);
      }
    }
  }

  private void writeReport(String content) throws IOException {
    if (reportFile != null) {
      Files.writeString(reportFile, content);
    }
  }

  private static void checkPositive(String option, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(option + " is " + value + ", but must be positive");
    }
  }
}
