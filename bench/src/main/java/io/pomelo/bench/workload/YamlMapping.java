package io.pomelo.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Units;
import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/** Typed access to a YAML mapping with a fixed set of keys. Every error names its line. */
final class YamlMapping {
  static final int MAX_FILE_BYTES = 1 << 20;
  private static final Duration MAX_DURATION = Duration.ofMillis(Limits.MAX_DELAY_MS);

  private final String source;
  private final Node node;
  private final Map<String, NodeTuple> entries = new HashMap<>();

  private YamlMapping(String source, Node node) {
    this.source = source;
    this.node = node;
  }

  static YamlMapping parseDocument(String source, byte[] content, String... allowedKeys) {
    if (content.length > MAX_FILE_BYTES) {
      throw new WorkloadException(
          source + ": the file is above the limit of " + Units.formatSize(MAX_FILE_BYTES));
    }
    try {
      Node root =
          new Compose(LoadSettings.builder().setLabel(source).build())
              .composeInputStream(new ByteArrayInputStream(content))
              .orElseThrow(() -> new WorkloadException(source + ": the file is empty"));
      return readMapping(source, root, allowedKeys);
    } catch (MarkedYamlEngineException e) {
      String hint =
          new String(content, UTF_8).contains("\u00a0")
              ? "; the file has a non-breaking space (U+00A0), which YAML does not treat as a space"
              : "";
      throw new WorkloadException(
          formatLocation(source, e.getProblemMark()) + "invalid YAML: " + e.getProblem() + hint, e);
    } catch (StackOverflowError e) {
      // The parser is recursive and has no depth limit.
      throw new WorkloadException(source + ": lists or mappings are nested too deeply", e);
    } catch (YamlEngineException e) {
      throw new WorkloadException(source + ": cannot be read as UTF-8 YAML: " + e.getMessage(), e);
    }
  }

  /** Adds the entries of {@code base} whose keys this mapping lacks. */
  void inheritEntries(YamlMapping base) {
    base.entries.forEach(entries::putIfAbsent);
  }

  boolean hasKey(String key) {
    return entries.containsKey(key);
  }

  /** Returns the nested mapping, which is empty if the key is absent. */
  YamlMapping getMapping(String key, String... allowedKeys) {
    return hasKey(key)
        ? readMapping(source, getNode(key), allowedKeys)
        : new YamlMapping(source, node);
  }

  /** Returns a list of at least {@code minCount} mappings; an absent key is an empty list. */
  List<YamlMapping> getMappings(String key, int minCount, String... allowedKeys) {
    if (minCount == 0 && !hasKey(key)) {
      return List.of();
    }
    if (!(getNode(key) instanceof SequenceNode sequence) || sequence.getValue().size() < minCount) {
      throw createError(key, minCount == 0 ? "must be a list" : "must be a non-empty list");
    }
    return sequence.getValue().stream()
        .map(item -> readMapping(source, item, allowedKeys))
        .toList();
  }

  /** Parses a required scalar; {@code parser} rejects it with {@link IllegalArgumentException}. */
  <T> T getValue(String key, Function<String, T> parser) {
    if (!(getNode(key) instanceof ScalarNode scalar)) {
      throw createError(key, "must be a single value");
    }
    try {
      return parser.apply(scalar.getValue().strip());
    } catch (IllegalArgumentException | PomeloException e) {
      throw createError(key, String.valueOf(e.getMessage()));
    }
  }

  <T> T getValue(String key, T defaultValue, Function<String, T> parser) {
    return hasKey(key) ? getValue(key, parser) : defaultValue;
  }

  void requireKeys(String... keys) {
    for (String key : keys) {
      getNode(key);
    }
  }

  long getLong(String key, long defaultValue, long min, long max) {
    return getValue(key, defaultValue, text -> parseNumber(text, min, max, true).longValueExact());
  }

  int getInt(String key, int defaultValue, int min, int max) {
    return (int) getLong(key, defaultValue, min, max);
  }

  double getDouble(String key, double defaultValue, long min, long max) {
    return getValue(key, defaultValue, text -> parseNumber(text, min, max, false).doubleValue());
  }

  Duration getDuration(String key, Duration defaultValue) {
    Duration duration = getValue(key, defaultValue, Units::parseDuration);
    if (duration.compareTo(MAX_DURATION) > 0) {
      throw createError(
          key,
          Units.formatDuration(duration)
              + " is above the limit of "
              + Units.formatDuration(MAX_DURATION));
    }
    return duration;
  }

  Duration getPositiveDuration(String key, Duration defaultValue) {
    Duration duration = getDuration(key, defaultValue);
    if (duration.isZero()) {
      throw createError(key, "must be above 0");
    }
    return duration;
  }

  /** Returns the index of the value among {@code choices}, ignoring letter case. */
  int getChoiceIndex(String key, int defaultIndex, List<String> choices) {
    return getValue(
        key,
        defaultIndex,
        text ->
            IntStream.range(0, choices.size())
                .filter(index -> choices.get(index).equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "'" + text + "' must be one of " + String.join(", ", choices))));
  }

  /** Returns the named constant, or the first one if the key is absent. */
  <E extends Enum<E>> E getEnum(String key, List<E> constants) {
    return constants.get(
        getChoiceIndex(key, 0, constants.stream().map(YamlMapping::formatEnum).toList()));
  }

  static String formatEnum(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns an error at the key's line, or at the mapping's first line if the key is absent. */
  WorkloadException createError(String key, String cause) {
    NodeTuple entry = entries.get(key);
    return createError(source, entry == null ? node : entry.getKeyNode(), key + ": " + cause);
  }

  private static WorkloadException createError(String source, Node node, String cause) {
    return new WorkloadException(formatLocation(source, node.getStartMark()) + cause);
  }

  private Node getNode(String key) {
    NodeTuple entry = entries.get(key);
    if (entry == null) {
      throw createError(source, node, "the key '" + key + "' is required");
    }
    return entry.getValueNode();
  }

  private static YamlMapping readMapping(String source, Node node, String[] allowedKeys) {
    String keyList = String.join(", ", allowedKeys);
    if (!(node instanceof MappingNode mappingNode)) {
      throw createError(source, node, "expected a mapping with the keys " + keyList);
    }
    YamlMapping mapping = new YamlMapping(source, node);
    for (NodeTuple entry : mappingNode.getValue()) {
      String key = entry.getKeyNode() instanceof ScalarNode scalar ? scalar.getValue() : "";
      if (!List.of(allowedKeys).contains(key)) {
        throw createError(
            source, entry.getKeyNode(), "unknown key '" + key + "'; the keys here are " + keyList);
      }
      if (mapping.entries.put(key, entry) != null) {
        throw createError(source, entry.getKeyNode(), "duplicate key '" + key + "'");
      }
    }
    return mapping;
  }

  private static BigDecimal parseNumber(String text, long min, long max, boolean integer) {
    if (text.matches(integer ? "-?\\d{1,20}" : "\\d{1,20}(\\.\\d{1,20})?")) {
      BigDecimal value = new BigDecimal(text);
      if (value.compareTo(BigDecimal.valueOf(min)) >= 0
          && value.compareTo(BigDecimal.valueOf(max)) <= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException(
        "'"
            + text
            + "' must be "
            + (integer ? "an integer" : "a number")
            + " from "
            + min
            + " to "
            + max);
  }

  private static String formatLocation(String source, Optional<Mark> mark) {
    // An inherited entry's mark names the document that it came from.
    return mark.map(position -> position.getName() + " line " + (position.getLine() + 1))
            .orElse(source)
        + ": ";
  }
}
