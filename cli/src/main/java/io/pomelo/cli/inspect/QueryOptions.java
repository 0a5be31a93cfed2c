package io.pomelo.cli.inspect;

import io.pomelo.client.MessageQuery;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select messages, as a mixin. */
final class QueryOptions {
  @Option(names = "--topic", paramLabel = "NAME", description = "Only this topic.")
  private String topic = "";

  @Option(names = "--key", paramLabel = "KEY", description = "Only this order key.")
  private String key = "";

  @Mixin private final TimeRangeOptions timeRange = new TimeRangeOptions();

  MessageQuery toQuery() {
    return timeRange.toQuery().withTopic(topic).withKey(key);
  }
}
