package io.pomelo.connector.settings;

import io.pomelo.protocol.Limits;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/** The text of a {@link TopicFilter}. */
public record FilterExpression(String type, String text) {
  private static final int MAX_LENGTH = 65_536;

  public FilterExpression {
    checkLength(type, text);
  }

  public static void checkLength(String type, String text) {
    Limits.checkLimit(
        "filter expression length", (long) type.length() + text.length(), MAX_LENGTH, "characters");
  }

  /** Returns whether clients evaluate this expression themselves too. */
  public boolean isTagType() {
    return type.isEmpty() || type.equals("TAG");
  }

  /** Returns the tags of a tag expression, or an empty set if it selects all messages. */
  public Set<String> parseTags() {
    return text.equals("*")
        ? Set.of()
        : Arrays.stream(text.split("\\|\\|", -1))
            .map(String::trim)
            .filter(tag -> !tag.isEmpty())
            .collect(Collectors.toSet());
  }

  /** Returns whether this is known to select every message that {@code other} does. */
  public boolean includes(FilterExpression other) {
    if (equals(other) || !isTagType()) {
      return equals(other);
    }
    Set<String> tags = parseTags();
    Set<String> otherTags = other.isTagType() ? other.parseTags() : Set.of();
    return tags.isEmpty() || (!otherTags.isEmpty() && tags.containsAll(otherTags));
  }
}
