package io.pomelo.cli.common;

import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --output} option, as a mixin that prints results in the selected format. */
public final class OutputOption {
  private static final long PROGRESS_INTERVAL_SECONDS = 2;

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

  /**
   * Waits for {@code operation}. While it takes long, standard error shows {@code activity} and the
   * elapsed time.
   */
  public <T> T awaitResult(String activity, Future<T> operation) throws InterruptedException {
    for (long elapsedSeconds = PROGRESS_INTERVAL_SECONDS;
        ;
        elapsedSeconds += PROGRESS_INTERVAL_SECONDS) {
      try {
        return operation.get(PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
      } catch (TimeoutException e) {
        getErr().println(activity + " (" + elapsedSeconds + " s)");
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
      }
    }
  }

  /** Prints a record or map: as one line of JSON, or as one line for each of its fields. */
  public void printObject(Object value) {
    getOut().println(format.formatObject(value));
    getOut().flush();
  }

  /**
   * Prints one row for each of {@code values}, converted by the function of the selected format.
   */
  public <T> void printRows(
      String listName, List<T> values, Function<T, ?> toJsonRow, Function<T, ?> toTableRow) {
    printRows(listName, values.stream().map(isJson() ? toJsonRow : toTableRow).toList());
  }

  /** Prints records or maps: as {@code {"listName":[...]}}, or as a table with a header. */
  public void printRows(String listName, List<?> rows) {
    getOut().println(format.formatRows(listName, rows));
    getOut().flush();
  }
}
