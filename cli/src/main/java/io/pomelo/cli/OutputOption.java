package io.pomelo.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --output} option, as a mixin that prints results in the selected format. */
public final class OutputOption {
  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Option(
      names = "--output",
      paramLabel = "table|json",
      description = "Format of the result (default: ${DEFAULT-VALUE}).")
  private OutputFormat format;

  public OutputOption() {
    this(OutputFormat.TABLE);
  }

  public OutputOption(OutputFormat defaultFormat) {
    format = defaultFormat;
  }

  public boolean isJson() {
    return format == OutputFormat.JSON;
  }

  /** Returns standard output, for results. */
  public PrintWriter getOut() {
    return Objects.requireNonNull(command).commandLine().getOut();
  }

  /** Returns standard error, for progress. */
  public PrintWriter getErr() {
    return Objects.requireNonNull(command).commandLine().getErr();
  }

  /** Prints a record or map: as one line of JSON, or as one line for each of its fields. */
  public void printObject(Object value) {
    getOut().println(format.formatObject(value));
    getOut().flush();
  }

  /** Prints records or maps: as {@code {"listName":[...]}}, or as a table with a header. */
  public void printRows(String listName, List<?> rows) {
    getOut().println(format.formatRows(listName, rows));
    getOut().flush();
  }
}
