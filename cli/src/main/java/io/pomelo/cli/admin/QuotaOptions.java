package io.pomelo.cli.admin;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.SizeConverter;
import io.pomelo.protocol.security.Quotas;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that set quotas, as an argument group. */
final class QuotaOptions {
  static final String HEADING = "Quotas (for each node; 0 removes one):%n";

  @Option(names = "--message-rate", paramLabel = "COUNT", description = "Sent messages per second.")
  private @Nullable Long messagesPerSecond;

  @Option(
      names = "--byte-rate",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Sent bytes per second.")
  private @Nullable Long bytesPerSecond;

  @Option(
      names = "--request-rate",
      paramLabel = "COUNT",
      description = "Requests per second, other than sends.")
  private @Nullable Long requestsPerSecond;

  @Option(
      names = "--connections",
      paramLabel = "COUNT",
      description = "Open connections (default: half of max-connections).")
  private @Nullable Long connectionCount;

  Quotas toChange() {
    return new Quotas(
        convertValue(messagesPerSecond),
        convertValue(bytesPerSecond),
        convertValue(requestsPerSecond),
        convertValue(connectionCount));
  }

  private static long convertValue(@Nullable Long value) {
    if (value != null && value < 0) {
      throw new CommandFailedException("quota " + value + " is negative");
    }
    return value == null ? Quotas.UNCHANGED : value;
  }
}
