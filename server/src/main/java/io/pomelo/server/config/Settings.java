package io.pomelo.server.config;

import io.pomelo.server.support.DurableFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.dataformat.yaml.YAMLFactory;
import tools.jackson.dataformat.yaml.YAMLParser;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** Unparsed setting values, each with its source for error messages. A later value overrides. */
public final class Settings {
  /**
   * A relative path is resolved against {@code baseDirectory}: that of its file, or the working
   * one.
   */
  private record Value(String text, String source, Path baseDirectory) {}

  // The streaming API reports line numbers, and loads several times faster than data binding.
  private static final YAMLFactory YAML =
      YAMLFactory.builder()
          .enable(YAMLWriteFeature.MINIMIZE_QUOTES)
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .build();

  private final Map<Setting, Value> values = new EnumMap<>(Setting.class);

  /** Reads a YAML file of {@code key: value} lines. */
  public static Settings readFile(Path file) throws IOException {
    Settings settings = new Settings();
    String text = TextFiles.readText(file);
    String hint =
        text.contains("\u00a0")
            ? "; replace the file's non-breaking spaces (U+00A0) with spaces"
            : "";
    try (JsonParser parser = YAML.createParser(ObjectReadContext.empty(), text)) {
      while (parser.nextToken() != null) {
        if (parser.currentToken() == JsonToken.START_OBJECT) {
          while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            settings.readProperty(parser, describeLine(file, parser));
          }
        } else if (hasValue(parser)) {
          throw new ConfigurationException(
              describeLine(file, parser) + ": expected 'key: value'" + hint);
        }
      }
    } catch (JacksonException e) {
      throw new ConfigurationException(
          file
              + " is not valid YAML: "
              + e.getOriginalMessage().strip().replaceAll("[\\s^]+", " ")
              + hint,
          e);
    }
    settings.values.replaceAll(
        (_, value) -> new Value(value.text(), value.source(), file.resolveSibling("")));
    return settings;
  }

  private void readProperty(JsonParser parser, String location) {
    String key = parser.currentName();
    Setting setting =
        Setting.findByKey(key)
            .orElseThrow(
                () ->
                    new ConfigurationException(
                        location
                            + ": unknown key '"
                            + key
                            + "'; the keys are "
                            + Arrays.stream(Setting.values())
                                .map(Setting::getKey)
                                .collect(Collectors.joining(", "))));
    if (values.containsKey(setting)) {
      throw new ConfigurationException(location + ": duplicate key '" + key + "'");
    }
    if (!parser.nextToken().isScalarValue() || !hasValue(parser)) {
      throw new ConfigurationException(location + ": " + key + " must have exactly one value");
    }
    if (((YAMLParser) parser).isCurrentAlias()) {
      throw new ConfigurationException(
          location + ": " + key + " is a YAML alias; write its value instead");
    }
    set(setting, parser.getString(), location + ": " + key);
  }

  private static boolean hasValue(JsonParser parser) {
    return parser.currentToken() != JsonToken.VALUE_NULL && !parser.getString().isBlank();
  }

  private static String describeLine(Path file, JsonParser parser) {
    return file + " line " + parser.currentTokenLocation().getLineNr();
  }

  /** Atomically replaces {@code file} with these settings. */
  public void writeFile(Path file) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = YAML.createGenerator(ObjectWriteContext.empty(), text)) {
      generator.writeStartObject();
      values.forEach(
          (setting, value) -> generator.writeStringProperty(setting.getKey(), value.text()));
      generator.writeEndObject();
    }
    DurableFiles.replaceFile(file, text.toString());
  }

  /** Sets a value as its command-line flag does. */
  public Settings set(Setting setting, Object value) {
    return set(setting, value.toString(), setting.getFlag());
  }

  private Settings set(Setting setting, String text, String source) {
    if (text.isBlank()) {
      throw new ConfigurationException(source + " must not be empty");
    }
    values.put(setting, new Value(text.strip(), source, Path.of("")));
    return this;
  }

  public Settings setAll(Settings overrides) {
    values.putAll(overrides.values);

    return this;
  }

  /** Sets the values of the non-empty {@code POMELO_*} variables that name a setting. */
  public Settings setFromEnvironment(Map<String, String> environment) {
    for (Setting setting : Setting.values()) {
      String text = environment.getOrDefault(setting.getEnvironmentVariable(), "");
      if (!text.isBlank()) {
        set(setting, text, setting.getEnvironmentVariable());
      }
    }
    return this;
  }

  /** Returns the values of the {@code POMELO_*} variables that all nodes of a cluster can share. */
  public static Settings readSharedVariables(Map<String, String> environment) {
    Settings settings = new Settings().setFromEnvironment(environment);
    settings.values.keySet().removeIf(Setting::isNodeSpecific);
    return settings;
  }

  public Optional<String> findText(Setting setting) {
    return parseValue(setting, text -> text);
  }

  public boolean isEmpty() {
    return values.isEmpty();
  }

  /** Returns a value as an absolute path, if set. */
  Optional<Path> parsePath(Setting setting) {
    return parseValue(setting, text -> resolvePath(setting, text));
  }

  Path resolvePath(Setting setting, String text) {
    Path path = Objects.requireNonNull(values.get(setting)).baseDirectory().resolve(text);
    if (Path.of(text).startsWith("~")) {
      // Earlier releases created such a directory, which may hold the node's data.
      if (Files.exists(path)) {
        throw new IllegalArgumentException(
            "'%s' is ambiguous, because %s exists; write './%s' or an absolute path"
                .formatted(text, path, text));
      }
      path = Path.of(System.getProperty("user.home"), text.substring(1));
    }
    return path.toAbsolutePath().normalize();
  }

  /** Parses a value, if set. {@code parser} rejects one with IllegalArgumentException. */
  <T> Optional<T> parseValue(Setting setting, Function<String, T> parser) {
    Value value = values.get(setting);
    if (value == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(parser.apply(value.text()));
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(value.source() + ": " + e.getMessage(), e);
    }
  }

  <T> T parseRequiredValue(Setting setting, Function<String, T> parser) {
    return parseValue(setting, parser)
        .orElseThrow(
            () ->
                new ConfigurationException(
                    setting.getKey()
                        + " is required; set it in the configuration file, or with "
                        + setting.getFlag()
                        + " or "
                        + setting.getEnvironmentVariable()));
  }
}
