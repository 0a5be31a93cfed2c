package io.pomelo.cli.bench;

import io.pomelo.bench.plot.HtmlReport;
import io.pomelo.bench.plot.PlottedRun;
import io.pomelo.cli.common.OutputFormat;
import io.pomelo.cli.common.OutputOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The {@code --report} and {@code --html} options. */
final class ReportOption {
  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Also write the JSON report to FILE.")
  private Optional<Path> jsonFile = Optional.empty();

  @Option(
      names = "--html",
      paramLabel = "FILE",
      description = "Also write a page with plots to FILE.")
  private Optional<Path> htmlFile = Optional.empty();

  /** An unwritable path must fail before the run, not after it. */
  void checkWritable() throws IOException {
    for (Optional<Path> file : List.of(jsonFile, htmlFile)) {
      if (file.isPresent()) {
        Files.writeString(file.get(), "", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      }
    }
  }

  /** Prints {@code result} as JSON or as {@code text}, and writes the files. */
  void publishResult(OutputOption output, Object result, String text, PlottedRun run)
      throws IOException {
    if (output.isJson()) {
      output.printObject(result);
    } else {
      output.getOut().print(text);
      output.getOut().flush();
    }
    if (jsonFile.isPresent()) {
      Files.writeString(jsonFile.get(), OutputFormat.JSON.formatObject(result) + "\n");
    }
    if (htmlFile.isPresent()) {
      Files.writeString(htmlFile.get(), HtmlReport.renderPage(List.of(run), text));
    }
  }
}
