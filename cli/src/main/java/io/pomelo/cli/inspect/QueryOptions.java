package io.pomelo.cli.inspect;

import io.pomelo.client.MessageQuery;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that select messages, as a mixin. */
final class QueryOptions {
  @Option(
      names = "--topic",
      paramLabel = "NAME",
      converter = NonEmptyConverter.class,
      description = "Only this topic.")
  private String topic = "";

  @Option(
      names = "--key",
      paramLabel = "KEY",
      converter = NonEmptyConverter.class,
      description = "Only this order key.")
  private String key = "";

  @Mixin private final TimeRangeOptions timeRange = new TimeRangeOptions();

  /** An empty value, as from an unset shell variable, would select all messages. */
  static final class NonEmptyConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      if (text.isEmpty()) {
        throw new TypeConversionException("it is empty; omit the option to select all messages");
      }
      return text;
    }
  }

  MessageQuery toQuery() {
    return timeRange.toQuery().withTopic(topic).withKey(key);
  }
}
