package io.pomelo.cli.common;

import io.pomelo.protocol.Units;
import picocli.CommandLine.ITypeConverter;

/** Converts an option value such as {@code 2GiB} to bytes. */
public final class SizeConverter implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) throws Exception {
    return Converters.createConverter(Units::parseSize).convert(text);
  }
}
