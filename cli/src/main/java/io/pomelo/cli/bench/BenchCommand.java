package io.pomelo.cli.bench;

import picocli.CommandLine.Command;

/** Groups the benchmark commands. */
@Command(
    name = "bench",
    description = "Measure a cluster and check its promises.",
    subcommands = {
      BenchRunCommand.class,
      BenchChaosCommand.class,
      BenchMergeCommand.class,
      BenchPlotCommand.class
    })
public final class BenchCommand {}
