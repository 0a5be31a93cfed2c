package io.pomelo.client.filter;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One message under a filter, with the results that several terms may share. */
final class Evaluation {
  private static final String TAG_IDENTIFIER = "TAGS";

  private record NumberKey(String name, NumberType type) {}

  private final String tag;
  private final Map<String, String> properties;
  private final Map<NumberKey, Optional<Number>> numbers = new HashMap<>();
  private final Map<String, BitSet> substringsByName = new HashMap<>();
  private boolean hasFailed;

  Evaluation(String tag, Map<String, String> properties) {
    this.tag = tag;
    this.properties = properties;
  }

  @Nullable String findProperty(String name) {
    return name.equals(TAG_IDENTIFIER) && !tag.isEmpty() ? tag : properties.get(name);
  }

  /** Parses {@code value}, which is that of the property {@code name}. */
  Optional<Number> parseNumber(String name, String value, NumberType type) {
    return numbers.computeIfAbsent(new NumberKey(name, type), key -> type.parseNumber(value));
  }

  /** Searches {@code value}, which is that of the property {@code name}, with its one matcher. */
  BitSet findSubstrings(String name, String value, SubstringMatcher matcher) {
    return substringsByName.computeIfAbsent(name, key -> matcher.findPatterns(value));
  }

  /** Excludes the message, whatever the value of the condition. */
  void markFailed() {
    hasFailed = true;
  }

  boolean hasFailed() {
    return hasFailed;
  }
}
