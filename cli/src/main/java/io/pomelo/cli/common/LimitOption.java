package io.pomelo.cli.common;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code --limit} option of listings, as a mixin. */
public final class LimitOption {
  private static final int MAX_LIMIT = 100_000;

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Show at most N rows (default: ${DEFAULT-VALUE}).")
  private int limit = 100;

  /** Returns the limit plus one row, which shows whether the result is complete. */
  public int getFetchCount() {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new ParameterException(
          Objects.requireNonNull(command).commandLine(),
          "--limit is " + limit + ", but must be from 1 to " + MAX_LIMIT);
    }
    return limit + 1;
  }

  /** Returns the first rows, and says so on standard error if there are more. */
  public <T> List<T> truncateRows(List<T> rows) {
    if (rows.size() < getFetchCount()) {
      return rows;
    }
    Objects.requireNonNull(command)
        .commandLine()
        .getErr()
        .println("Showing the first " + limit + " rows; raise --limit for more.");
    return rows.subList(0, limit);
  }
}
