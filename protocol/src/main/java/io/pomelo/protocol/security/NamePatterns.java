package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/** A set of topic or group names. Each pattern is a name, or a prefix followed by {@code *}. */
public record NamePatterns(List<String> patterns) implements Encodable {
  public static final String WILDCARD = "*";
  public static final NamePatterns ALL = new NamePatterns(List.of(WILDCARD));

  public static NamePatterns decode(ByteBuf source) {
    // A permission on a group yields a pattern for each of its two failure topics.
    return new NamePatterns(Wire.readList(source, 2 * Permission.MAX_COUNT, Wire::readString));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, patterns, Wire::writeString);
  }

  public boolean isEmpty() {
    return patterns.isEmpty();
  }

  public boolean matchesAllNames() {
    return patterns.contains(WILDCARD);
  }

  /** Given a pattern as {@code name}, returns whether all of its names match. */
  public boolean matchesName(String name) {
    for (int i = 0; i < patterns.size(); i++) {
      String pattern = patterns.get(i);
      if (pattern.endsWith(WILDCARD)
          ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
          : name.equals(pattern)) {
        return true;
      }
    }
    return false;
  }
}
