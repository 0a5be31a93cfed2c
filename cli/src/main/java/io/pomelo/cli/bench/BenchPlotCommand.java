package io.pomelo.cli.bench;

import io.pomelo.bench.plot.HtmlReport;
import io.pomelo.bench.plot.Plot;
import io.pomelo.bench.plot.PlottedRun;
import io.pomelo.cli.common.CommandFailedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "plot",
    sortOptions = false,
    description = "Plot saved reports together, as a page or as single images.",
    footer = {
      "%nExamples:",
      "  pomelo bench plot Pomelo=ours.json RocketMQ=peer.json --html both.html",
      "  pomelo bench plot Pomelo=1.json Pomelo=3.json --svg throughput-by-groups=scaling.svg"
    })
final class BenchPlotCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "[LABEL=]FILE",
      description =
          "A JSON report. Reports with the same label form one series (default label: the file's name).")
  private List<String> inputs = List.of();

  @ArgGroup(exclusive = false, multiplicity = "1")
  private Outputs outputs = new Outputs();

  static final class Outputs {
    @Option(names = "--html", paramLabel = "FILE", description = "Write a page with all plots.")
    private @Nullable Path htmlFile;

    @Option(
        names = "--svg",
        paramLabel = "PLOT=FILE",
        description =
            "Write one plot; repeatable. PLOT is throughput, throughput-by-groups, latency-by-throughput, latency-over-time, throughput-over-time or timer-lateness.")
    private Map<Plot, Path> svgFiles = new LinkedHashMap<>();
  }

  @Override
  public Integer call() throws IOException {
    List<PlottedRun> runs = new ArrayList<>();
    for (String input : inputs) {
      runs.add(readRun(input));
    }
    if (outputs.htmlFile != null) {
      String details =
          runs.stream()
              .map(run -> run.label() + "\n" + ReportText.formatReport(run.report()))
              .collect(Collectors.joining("\n\n"));
      Files.writeString(outputs.htmlFile, HtmlReport.renderPage(runs, details));
    }
    for (Map.Entry<Plot, Path> entry : outputs.svgFiles.entrySet()) {
      Files.writeString(
          entry.getValue(),
          entry
              .getKey()
              .renderSvg(runs)
              .orElseThrow(
                  () ->
                      new CommandFailedException(
                          "the reports have too few points for the plot " + entry.getKey())));
    }
    return ExitCode.OK;
  }

  private static PlottedRun readRun(String input) throws IOException {
    int separatorIndex = Files.exists(Path.of(input)) ? -1 : input.lastIndexOf('=');
    Path file = Path.of(input.substring(separatorIndex + 1));
    String label =
        separatorIndex < 0
            ? String.valueOf(file.getFileName()).replaceFirst("\\.json$", "")
            : input.substring(0, separatorIndex);
    return ReportFile.readFile(file).toPlottedRun(label);
  }
}
