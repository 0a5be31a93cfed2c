package io.pomelo.cli.inspect;

import io.pomelo.cli.common.TimeConverter;
import io.pomelo.client.MessageQuery;
import picocli.CommandLine.Option;

/** The {@code --from} and {@code --to} options, as a mixin. */
final class TimeRangeOptions {
  @Option(
      names = "--from",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Start of the time range: " + TimeConverter.FORMS + ".")
  private long fromMs;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Exclusive end of the time range.")
  private long toMs = Long.MAX_VALUE;

  MessageQuery toQuery() {
    return MessageQuery.ALL.withTimeRange(fromMs, toMs);
  }
}
