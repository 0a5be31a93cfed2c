package io.pomelo.cli.bench;

import io.pomelo.cli.OutputFormat;
import io.pomelo.cli.OutputOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --report} option. */
final class ReportOption {
  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Also write the JSON report to FILE.")
  private @Nullable Path file;

  /** An unwritable path must fail before the run, not after it. */
  void checkWritable() throws IOException {
    if (file != null) {
      Files.writeString(file, "", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
  }

  /** Prints {@code result} as JSON or as {@code text}, and writes the file. */
  void publishResult(OutputOption output, Object result, String text) throws IOException {
    if (output.isJson()) {
      output.printObject(result);
    } else {
      output.getOut().print(text);
      output.getOut().flush();
    }
    if (file != null) {
      Files.writeString(file, OutputFormat.JSON.formatObject(result) + "\n");
    }
  }
}
